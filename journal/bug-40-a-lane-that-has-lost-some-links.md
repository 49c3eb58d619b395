# Bug 40: a lane that had lost only some of its links held up every hot contract

## How it showed

The lane was cut off from the hosts, or its connections to a gateway did not get through. It still reached the sequencers and acknowledged offers. Mints waited for as long as the cut lasted.

## Cause

The sequencers name any lane that they hear, and a gateway turned to its own only if offers went unacknowledged. Nobody judged the lane by its work.

## Fix

A gateway notes each time that the lane *falls short* of what the gateway itself can do (`fellShort`, in `gateway/txpool/lane.go`):

- No report at all has come in the 2 s since an offer was sent.
- The lane returns a transaction for an absent group, and that group at once gives the gateway a witness. The report now names an address of the group.
- An attempt has been in the log for 2 s without a report, and its hosts give the outcome at once. The gateway now asks them, and does not just repeat the offer.

When that has gone on for 0.6 s, or 1.2 s for an absent group, the gateway uses its own lane for 8 s, and then tries the named one again. [Bug 185](bug-185-a-healthy-lane-is-passed.md) made these cases stricter.

## Tests

In `gateway/txpool`: `TestALaneThatHasLostSomeLinksIsPassed`, `TestAnOutcomeThatTheLaneCannotGetComesThroughTheGateway`, and the control `TestALaneIsNotPassedForAGroupThatIsDown`.
On real processes, the reviewers' `TestALaneThatIsCutOffFromTheHostsIsPassed`, `TestALaneWhoseReportsDoNotArriveIsPassed` and `TestMintsGoOnWhileTheLaneCannotReachTheHosts`.

## Cost

`Returned` has a new field. While the cut lasts, hot transactions wait again after every 8 s: for about a second if the lane lacks witnesses, and for 4 s if its reports are lost.
Each gateway uses its own lane, so with several there are more voids, and that goes on for up to 8 s after the cut has healed. Throughput during a cut was not measured.

## Review

A reviewer sent 100 mints a second through three gateways on the scripted network, for 25 s of each of these: the lane gets no witnesses, no outcomes, or no updates; its reports are lost;
its submissions are lost, or only their answers; its finisher's cores hang. Every mint had its receipt, after 4 s at most. While a gateway used its own lane, that ignored the named lane's reservations, which is [mended](bug-59-one-transaction-freezes-the-lane.md#review).

A tester reran two of the cuts on real processes, which held, and overloaded a lane node at 9,000 tx/s, to see whether gateways would pass a lane that is only slow. There were 2 voids in 86,000 transactions,
so there was no sign of a second lane. A lane whose cores are starved is passed, and the second then adds to the load: see [bug 103](bug-103-repeated-offers-are-run-again.md).
