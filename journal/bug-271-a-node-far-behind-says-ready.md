# Bug 271: a node that was far behind said that it was ready

## How it showed
The reviews of [bug 248](bug-248-a-host-ready-beside-a-stale-relay.md) and [bug 257](bug-257-a-host-ready-after-a-pause.md) left leads. A developer followed them on real processes, and tried the other roles. Each of these said that it was ready:

- a host that followed a relay which got the log more slowly than it grew;
- a host that ran for 30 ms in every 1.5 s under dear transactions, and could not reach its replica. It had stored position 1, and 53 had been saved 6 s before;
- a history node beside a cut-off relay, after a pause and after a restart, though the other relays had pruned what it lacked;
- a relay, and a sequencer, that went on after a pause and were cut off.

An operator empties the next disk on that word. These runs stopped at the word, and lost nothing.
A host that paused again and again beside a relay that was cut off altogether was not ready.

## Cause
Only the leader knows what has been saved, and no role's readiness had an end to how old the leader's last word might be. A host asked only after a break, and a history node never.
A relay and a sequencer stayed ready until a time-out of their own had passed, which began anew after a pause.

## Fix
One condition for every role that keeps data (`node.Lag`). The node asks the sequencers for the log's end every second. Once it has reached an answer, it may be ready until 5 s after it put that question.
The time is looked at whenever somebody asks, so a pause needs no noticing. So **a node that says that it is ready has all that was saved 5 s before, and all that was saved before it started.**

A host must have executed that far, and a relay or sequencer must have the batches. A history node need not have sealed them: a relay that has reached that end must answer it, and its store must have all that the relays have pruned.
This replaces the hosts' own mechanism of bugs 248 and 257, whose tests are unchanged. Gateways and lanes keep nothing that others would lose, and are as before.

A pause during which the machine's own clock stands still is not noticed for up to 5 s.

## Tests
The four tests in `lab/cases/hosts/far_behind_test.go` have real processes. Each fails without the fix.

## Cost
Each of those nodes calls each sequencer once a second, and a history node each relay. One that can't reach the leader for 5 s is not ready, and nor is a host that is overloaded by that much.
`weft status` shows a node that is only behind as *lagging*. What nodes answer to other nodes is as before.

## Review
A tester asked every node of a real network for `/readyz` several times a second. All stayed ready through 75 s of quiet and 20 s of load, and all the others did while the leader, a relay or a history node was killed or paused, or both relays were dead.
The one exception was a single answer of a host while a relay was paused. After each fault all were ready within 1.3 s.
A host, a relay, a history node and a sequencer, leading or not, that were cut off together were last ready 4.8 s later. If they were also paused for 5.5 s, none was ready afterwards.
With the leader's word made to last for good, three of the four tests failed.

Hosts that reach a relay and no sequencer go on working, and clients get their receipts. But they are not ready, so `weft status` called their group *down*: [bug 300](bug-300-a-working-group-was-called-down.md), since fixed.
