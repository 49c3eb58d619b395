# Bug 179: with five neighbouring groups down, the first one's outcomes never came

## How it showed
A tester of clients' tools killed groups 0 to 4 of twelve. The receipt of a transaction in group 0 timed out, and so did searches without an address, though seven groups could have recomputed it (R6).

## Cause
Only the next four groups by number were ever asked to recompute an outcome. Nor was a participant beyond the fifth.

## Fix
If all four come to be suspected, the next four are asked too, and so on, ending with the participants that have not been asked (`askBystanders`, in `platform/peers`).

Four groups in a row that answer pings, but give no outcome, are still waited for. A recomputation may rightly take long, and to ask more groups by time alone would spread a heavy one over the whole network.

## Tests
`TestAnOutcomeComesFromTheOnlyGroupThatIsUp`, in `internal/platform/peers`. The tester's three reads now take 0.1 s.

## Cost
While a recomputation is awaited, four more groups are pinged each second. No format or message changed.

## Review
A tester paused five and then eleven of twelve groups, and killed nine, on real processes. A receipt, its block's receipts and a search of 1,000 events were each the same as with all groups up. The test fails without the fix.

But that search took up to 21 s, and a longer one timed out. That is [bug 194](bug-194-every-outcome-waits-for-groups-that-are-down.md).

## Residue: bystanders that answer only pings
A reader of the journal listed the wait above as a bug: with five neighbouring groups that hang, no further group was asked. `TestAnOutcomeComesFromBeyondBystandersThatOnlyAnswerPings` got no outcome in a minute.

The next four groups are now asked after 4 s too, the four after those 8 s later, and so on. As for the lead, that time starts again whenever the four answer an earlier request, so that a backlog does not spread.

The cost is that a recomputation of just over a minute is asked of twenty groups, and not of four. That is by arithmetic, and was not measured.
