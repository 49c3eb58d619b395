package txpool

const MaxKeyAttempts, MaxQueue = maxKeyAttempts, maxQueue
