package txpool

const MaxKeyAttempts = maxKeyAttempts
