# Bug 257: a host that went on after a pause, beside a cut-off relay, said that it was ready

## How it showed
A tester of the fix of [bug 248](bug-248-a-host-ready-beside-a-stale-relay.md) paused a host, cut it and a relay off from the rest, and let it go on 40 s later. For 2.5 s its `/readyz` said that it was ready.
The disk of the group's other host was replaced on that word. The network had no history, and the group's state was lost for good, in both of two runs.

## Cause
A host asked the leader for the log's end only when it began to follow the log. From then on any relay's word was enough again, however long the host had heard none.

## Fix
A host that has not reached a relay's end for 5 s forgets the leader's word, and asks again (`hearEnd`, in `host/engine/ready.go`). An answer to an earlier question does not count.
That is checked whenever somebody asks whether it is ready, so a question that waited through the pause gets no old answer (`unconfirmed`).

So **a host that is ready has had the leader's word, and has followed the log since without a break of 5 s.** It may still lag as far as a relay does that is slow but never stops.
And a host does not notice a break during which its machine's clock stood still.

## Tests
`TestAHostThatGoesOnAfterAPauseBesideARelayThatIsCutOffIsNotReady`, in `lab/cases/hosts`, has real processes, and fails without the fix. The tester's script was run again, with a relay beside the host and with a sequencer.

## Cost
After such a break a host is ready a round trip later, and not until it reaches a leading sequencer itself. What it answers to other nodes is as before.

## Review
A tester ran the first script again: the host was not ready, and nothing was lost. The test fails without the fix.
Paused for 7 s and cut off together with a relay, or with the leader, a host was never ready. Cut off with a relay and no pause, it stopped being ready within 3 s, and stayed so.
It stayed ready in a healthy network, idle or under light load, and was ready within about a second of the end of each fault.

A shorter break is not noticed, as said above. After a pause of 3 s beside a cut-off relay, the host was ready for 3.3 s more. So "ready" may be over 6 s out of date. A pause of the whole machine was not tried.

The fix of [bug 271](bug-271-a-node-far-behind-says-ready.md) has since replaced this mechanism by one for all roles.
