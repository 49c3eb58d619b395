# Bug 222: removals of gateways that were forced, or made at once, lost filters

## How it showed
The page of [bug 151](bug-151-removing-gateways-loses-filters.md) admitted it. A developer of the hosts showed it on real processes: six of eight gateways were removed, by six commands at once or by one after another with `--force`, and filters were "not found".
On a dev network all but the first of those commands also failed half-way, and left the cluster file behind the log.

## Cause
Each command had the filters copied for a list that lacked only its own gateway, so three commands could each count on the other two's. `--force` copied nothing.
And each command updated the files, and stopped a dev network's processes, from the list that it had read at its start.

## Fix
- The request says which version of the list the copies were made for. If the leader has a newer, it refuses, and the command makes them again (`repeatIfOvertaken`, in `ops/membership`). So each removal follows a handover among exactly the gateways that it leaves.
- After a forced removal the remaining gateways copy from each other. That comes afterwards, so nothing delays shutting out a stolen key, and a failure is only reported.
- Commands lock the folder while they update its files, go by the file as it is then, and never put an older list over a newer (`updateFiles`).

`--force` still drops a filter whose only copies are at the gateways that go, as when three forced commands run at once. That is what it is for.

## Tests
`TestFiltersOutlastRemovalsThatAreForcedOrAtOnce`, in `lab/cases/reads`, has real processes. Both cases fail without the fix. With only the leader's refusal taken out, the simultaneous one failed in one run of two, so `TestTheLeaderRefusesARemovalWhoseHandoverWasOvertaken` shows that part alone.

## Cost
Protocol: the field of [bug 218](bug-218-a-change-of-nodes-spreads-a-damaged-file.md). A forced removal takes effect as soon as before, but the command returns up to 30 s later if gateways hang.

## Review
A tester removed three of five gateways by three commands at once, added three, and removed three more at once, one of them with `--force`. Meanwhile 16 filters were polled 4,192 times, on real processes. Every command succeeded, no filter was lost, and no event was skipped or repeated.
No command was killed half-way, and the tests were not run without the fix.
