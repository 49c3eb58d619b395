# Bug 232: a gateway predicted that a contract it had just created had no code

## How it showed
A developer of the gateway saw `TestATransactionThatLooksAtTooMuchCodeIsRefused` fail once, on a busy machine, and not in 400 more runs. The transaction was saved and failed, where it should have been refused (S7).
With the sequencers' updates held back for 3 s it failed ten times of ten.

## Cause
To predict a creation, the gateway takes a witness that the new address has no code. The outcome then teaches it every value that was written, but code, which no output carries.
So until the sequencers' updates had come, that witness still passed for current, though the client had the creation's receipt. Its next transaction was predicted without the code, and was void. By then it was saved, and had to run.

## Fix
When its own attempt ends, the pool notes that entry as the writer of each code that it claimed, as the update would (`Pool.learn`). The next run then takes a newer witness.

Another gateway still learns of the code only from the updates. What shows only in order fails there, as [the limits](../docs/developers.md#limits) say.

## Tests
`TestAWitnessOfNoCodeIsOutOfDateOnceThePoolHasCreatedThat`, in `internal/gateway/txpool`, fails without the fix. With the updates held back, the first test now passed thirty times of thirty.

## Cost
None. No format or message changed.

## Review
A tester saw the test fail without the fix. On real processes, 300 contracts were each called as soon as their receipt had come, and no attempt was void.
With each creation sent just behind another nonce, there were three voids in 300, whose cause was not traced. All 600 calls gave the right result. The updates were not held back.
Only read: a creation that goes through the lane does not pass `Pool.learn`, so its gateway still learns of that code from the updates, as other gateways do.
