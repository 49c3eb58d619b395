# Bug 300: `weft status` called a group down whose hosts worked from a relay and heard no sequencer

## How it showed
The tester of the fix of [bug 271](bug-271-a-node-far-behind-says-ready.md) cut hosts off from the sequencers, but not from a relay. Clients got their receipts, and `weft status` said that the group was down and that transactions waited for it.

## Cause
That fix caused it. Such a host is rightly not ready, since it can't tell how far behind it is. But the report counted a host as working only if it was ready, or known to be behind.

## Fix
A host also counts if its only reason is that it hears no leader (`protocol.NoLeaderHeard`). It gives that reason only while it is current with a relay and its store is whole.
The group is then *degraded*, or *lagging* if the relays say so. Each host is still listed as not ready, with its reason. `/readyz` and `weft dev status` are as they were.

## Test
`TestAGroupThatReachesOnlyARelayIsNotCalledDown` has real processes, and fails without the fix. It also demands that the group is down once its host is killed.

## Cost
`weft status` exits 0 in that state, as it does for any other host that is not ready. If no sequencer leads at all, it still fails for that.

## Review
A tester saw the test pass three times, and fail without the fix. On real processes without load, a lone host was cut off from the sequencer, and then met a second fault.
Its group was called *down* within 3 s when the host lost the relay too, when the relay was killed or lost the sequencer, and when the sequencer was killed.
When the host lost the gateway the group stayed *degraded*: a group's state does not look at the links between gateways and hosts.
