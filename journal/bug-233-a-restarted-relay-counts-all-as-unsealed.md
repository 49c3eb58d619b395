# Bug 233: sequencers that restarted while history was away refused every transaction

## How it showed
A tester of the core let history seal everything, killed two of its three nodes, and restarted two of three sequencers in turn. From then on every new transaction got "the network takes no new transactions", though almost nothing was unsealed.
That takes a retained log that is larger than `history.backlogMiB`, as with a retention of hours.

## Cause
A relay knows how far history has sealed only from history's answers, in memory. With none since its start, it counted its whole archive as unsealed, and as over a retention behind.

## Fix
Until it has heard from enough history nodes, a relay counts only what has come since its oldest era fell due (`WithinRetention`, in `relay/logstore/prune.go`). Pruning stops when history goes away, so that is about what has come since.
It is read from the archive alone. So it is the same after any number of restarts and in a copied archive, and restarts can't put the refusal off. Nothing is pruned on this measure.

If history was already behind when it went away, up to a retention's worth is not counted. The archive is then still no larger than the retention and the backlog, for which the guide says to allow.

To save the last answer on the disk was considered. A sequencer with a new disk would still have lacked it.

## Tests
`TestARelayThatHasNotHeardFromHistoryCountsOnlyWhatIsBeyondTheRetention` fails without the fix. It also demands the refusal once the backlog is real. The tester's case was run again: 8 of 8 transactions ran.

## Cost
Such a relay reports sealing as behind up to a retention later than one that has heard from history. For `weft status` that was [bug 287](bug-287-the-status-passed-with-nothing-sealed.md).

## Review
A tester who had not written it found nothing. With real processes, 40 MB retained and a backlog of 16 MiB, two of three history nodes were killed, and then all three sequencers were killed and restarted in turn, twice. Transactions ran.
Once a real backlog had been sent they were refused, and still were after another such restart. When history returned they ran again.
The test fails without the fix. Only read: a sequencer with a new disk, and the rule for a disk that is nearly full.

Another tester ran the first case again on separate processes, and then with all three history nodes killed and all three sequencers killed in turn. Both times 8 of 8 transactions ran.
Large transactions were then refused after 50 MB, once history had been away for the retention, and three more restarts did not lift that. The test fails without the fix.
