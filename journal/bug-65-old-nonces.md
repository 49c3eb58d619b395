# Bug 65: asking for an old nonce stopped the sequencers

## How it showed

One client sent 30,000 transactions from an account, and then asked for its nonce as of before them, within its rate of calls. 15 s of that took the sequencers 120 s of CPU,
and another team's transactions waited for 26 to 47 s.

## Cause

A relay found an old nonce by walking back over all of the sender's later attempts in that era. The gateway counted that as one call, and the relay ran any number at once, in the sequencer's own process.
To find the block of a position, a relay likewise decoded the whole entry, uncharged.

## Fix

- The sequencers admit no gap, so a sender's first attempts are in the order of their nonces. The relay bisects for the first nonce that was untried at the position, and walks back from there, over only those that were then under way.
- It finds a position's block by bisecting the blocks.
- It counts nonces on half its cores at most, and says how long each took.
- The gateway makes both requests at the client's turn, and charges them: a relay's answer to the account of lookups, and history's, by [the time that it reports](bug-135-a-wait-is-charged-as-work.md), to that of searches.

## Tests

`TestOldNoncesDoNotStopTheSequencers` in `lab/cases/clients`; `TestAnOldNonceIsFoundWithoutWalkingOverTheLaterOnes` in `internal/relay/logstore`, which counts keys;
`TestNoncesAndPointsAreChargedToTheirClient` in `internal/gateway/chain`.

## Cost

The latest nonce takes one seek more; not measured. A client that asks history for many old nonces now gets one core of its time through each gateway. `SenderReply` has a new field.

## Review

A reviewer checked the bisection's premise against retries in a later era, voids with the highest nonce, and nonces from the genesis, by reading. Its test compares every position of a log that has all three with a plain count. No new variant was run.
