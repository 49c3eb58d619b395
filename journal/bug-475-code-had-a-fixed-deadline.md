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
A goroutine for each code that is being fetched. A lane that acknowledges its offers, and for some other reason never ends them, is still not passed over.

## Still open
The fix does not cover a lane that never ends its offers. `TestALaneThatTakesOffersAndNeverEndsThemIsPassedOver` shows that, and is expected to fail.
