# Bug 87: under a quota, a burst that signed much gas crawled

## How it showed

A tester of the fix of [bug 62](bug-62-a-misled-quota.md), which caused it, sent honest bursts to a network from `weft init`: 400 empty calls at once, each signed with 16M gas, as some tools do by default.
Without a key, 164 of one sender's had no answer after 40 s, and 400 senders' took 14 s. With a tight gas limit the same bursts took 0.2 s.

## Cause

Nine such transactions fill a wallet's stake, and further ones wait for it.

1. Nonces arrive in any order, and later ones go ahead to the lane. There they kept the stake while they waited for an earlier nonce, which waited for the stake, until the lane gave them back.
2. A job that waited for the stake slept for up to 320 ms and was then run again, whether or not there was room. So the stake was mostly idle, and the longer the queue, the more runs each job cost.

## Fix

1. A job that is ahead of its turn may use only half of the stake, and is not run unless the nonces before it fit in that too (`MayLead`, in `quota/stake.go`). The same rule already held for a client's active bytes.
2. Such jobs queue (`postpone`, in `txpool/bill.go`). The first is woken when a stake is given back, or when the one before it is admitted.

## Tests

`TestABurstBeyondItsStakeIsNeitherSlowNorDear` in `internal/gateway/txpool`, on the scripted network. With 20 senders it took 32 s and 16,247 runs, and now takes 0.12 s and 1,047.

## Cost

Under a quota, a nonce that is ahead of its turn takes the meter's lock twice more, and a sender's chain in the lane can be half as long as before.

## Review

A tester who had not written the fix followed each way in which a job enters or leaves the queue. Two of them left others waiting for a stake that was free: [bug 121](bug-121-waits-for-a-free-stake.md).
Nothing was found in `MayLead`, by reading. The scripted network only has it wired in, and its tests are as strict as before.
