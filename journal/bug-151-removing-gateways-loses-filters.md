# Bug 151: removing or replacing gateways lost filters that were in use

## How it showed
A tester of the operator's tools added three gateways to three, and then removed the old ones between two polls. 40 of 1,000 filters were "not found", on which viem misses events. No node had failed.

## Cause
A removal makes other gateways keepers, but only a poll gave them their copies. So each removal could take one of a filter's three.

## Fix
Before a gateway is removed, `weft node` has each other one that is ready take the copies that it would keep without it, from every gateway that answers (`handOverFilters`, and `CopyFilters`).
So after each removal a filter has three copies again, or one at every ready gateway, also if the one that goes was down already.

If that fails, and the gateway runs and has copies, the removal is refused. `--force` skips all this, so that nothing can delay shutting out a stolen key.

## Tests
`TestFiltersOutlastTheRemovalOfTheirKeepers` and `TestAGatewayWithTheLastCopyOfAFilterIsRemovedOnlyByForce`, in `lab/cases/reads`. The tester's program passes in both its forms.

## Cost
A removal takes a moment longer, and can be refused while gateways can't reach each other. The protocol has one more method.

Commands that removed three gateways at the same time, or with `--force`, could still lose a filter: [bug 222](bug-222-forced-or-simultaneous-removals-lose-filters.md). So does a new address for a network's only gateway, which is a restart.

## Review
A tester kept 280 filters on real processes, and polled eight of them from two loops each, at any gateway, while events came. The rest were polled only at the end.
Ten gateways were removed or replaced meanwhile: after the command had been killed three times, with another gateway paused or dead, with the one that goes dead, with one killed beside the command, and down to a single one.
Every filter gave each of the 147 events once, and none of 20 that were uninstalled came back. With `--force`, as a control, three removals lost 11 filters. Both tests fail without the copying.
