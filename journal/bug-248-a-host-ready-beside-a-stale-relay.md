# Bug 248: a host that started beside a cut-off relay said that it was ready

## How it showed
A tester of the operator's tools cut a machine with a host and a relay off from the rest, and replaced that host's disk. For 2.5 s its `/readyz` said that it was ready, though it was 40 s behind.
A script that waits for that, as the guide says, went on to the disk of the group's other host. Without history, and after a cut longer than the retention, the group's state was lost for good.

## Cause
A host took the end of any relay's log for the end of the log. A relay that is cut off, or is catching up itself, gives that at once.

## Fix
Once a host has first reached a relay's end, it asks the sequencers where the log ends, which only a leader with a quorum answers (`confirmEnd`, in `host/engine/ready.go`). It is not ready until it has executed that far.
So **a host that says that it is ready has all that was saved before it began to follow the log.** That is asked again whenever it begins anew, as on a copied store, and [after a break](bug-257-a-host-ready-after-a-pause.md). Only readiness waits: what the host answers to other nodes is as before.

## Tests
`TestAHostBesideARelayThatIsCutOffIsNotReady`, in `lab/cases/hosts`, has real processes, and fails without the fix. The tester's script was run again.
Two stand-ins for the sequencer, in the tests of `internal/host`, now answer that question too. No demand of theirs changed.

## Cost
A host that starts is ready a round trip later, and not at all until it reaches a leading sequencer itself. It says so.

## Review
A tester ran the script with a relay beside the host, and with a sequencer: the host was not ready, and nothing was lost. A host that kept running stopped being ready within 2.5 s of the cut, and stayed so when its relay was restarted.
When the other host's disk was replaced within those seconds, the group came back after a cut of 45 s. But a host that was *paused* through the cut was ready again, and the group was lost: that is [bug 257](bug-257-a-host-ready-after-a-pause.md).

A history node beside a cut-off relay also says that it is ready. Replacing all history's disks in turn lost nothing, with two nodes or three, since relays prune only what two of them have. That a relay asks the leader itself was only read.

The fix of [bug 271](bug-271-a-node-far-behind-says-ready.md) has since replaced this mechanism by one for all roles.
