# Bug 475: code that took over 100 ms to come was never taken

## How it showed
A tester of slow links put a spare lane 120 ms from the other nodes. Once it was named, no call of a busy contract ended. A gateway that was 280 ms away could call no contract, and one on 50 Mbit/s asked 40,202 times for 400 codes.

## Cause
Each try to fetch code had 100 ms. A later answer was thrown away, and the next try had no more time.

## Fix
All who want one code share one question (`peers/code.go`). It stays open for as long as any of them keeps asking, and begins anew only if the contract's hosts change.
A longer deadline would only move the limit, and would make calls wait for longer before they find that a group is down.

## Test
`TestCodeThatComesLateIsTakenAndNotAskedForAgain`, in `platform/peers`, fails without the fix.

## Cost
A goroutine for each code that is being fetched.

## The residue: a lane that gets no code at all
Such a lane acknowledged each offer, also when it was repeated, and so was never passed over. Its wait for code was its only wait for another node that had no other way.
For a witness it returns the job, for an outcome the gateway asks the hosts itself, and without the log's answers it falls silent.

Code that has not come after a second is now *late*. The question stays open, but the lane returns each job that needs it, as if its group were absent. A gateway that hears that group then uses its own lane, by the rule that it had already.
We did not have gateways leave any lane that ends nothing for a while: a lane rightly does that during a reservation.

`TestALaneThatTakesOffersAndNeverEndsThemIsPassedOver` was marked, and allowed a minute. It now passes within 5 s. This was not tried on real processes.
**Cost:** the sequencers still name that lane, so each gateway tries it again every 8 s.
