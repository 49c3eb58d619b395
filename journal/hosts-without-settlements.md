# Bug 365: hosts without settlements starved the finishers

## The problem
On separate machines with 400 groups, `steady` at 70,000 tx/s offered fell to about ten a second, and stayed there for minutes. That happened twice.
It began with a lane whose finisher was 19,000 entries behind. [Other links of the chain](bugs.md) were in the finisher and the pool. This page is about the hosts' link.

A host whose entry lacks its settlement asks the writers' groups for the inputs. Those lack theirs too, so they ask further groups. Each question to a new group takes a TLS handshake, and pings for as long as it is open.
A group that misses a ping for 50 ms, or an answer for a second, counts as down. The host then recomputes that group's entry, which needs more inputs.

Four of the 1,200 hosts were looked at. Each had under 350 entries of its own waiting. Yet each had recomputed 1,500 to 4,300, and made 7,000 to 11,000 requests for outcomes. One had 325 dials open.
With a hundred such hosts on each machine, every group did look down, so the state fed itself.

## The mend
None of that work helps while finishers are alive, and a host can't tell a slow finisher from a dead one. So the work is now *bounded*, and nothing depends on telling them apart (`host/engine/thrift.go`).

| Bound | With 24 hosts, for each | With 1,200 |
|---|---|---|
| New groups to connect to | 16 at once, and then 1 a second | the same |
| Open requests to other groups | 1,666 | 33 |
| Groups that are being pinged | 50 | 1 |
| Recomputations a second, of entries that are themselves unsettled; 256 at once | 1,250 | 25 |

- What a host may not ask a group for, it takes from the log. A settled writer then costs one run, which is not charged. Its fetch waits only while the host has overdrawn its recomputations. That wait became [bug 373](bug-373-finishers-borrow-entries.md), and is gone.
- The host fetches the oldest positions first, and after each wait it looks again at what is still needed.
- If nobody waits for them, a host gives up on the log only for its four oldest entries. It takes four times as many once those have their inputs.
- A late settlement ends the recomputations that only its entry needed. Those that a gateway has asked for go on, since the gateway may come back for them.

## What it gained
`steady` at 1,500 tx/s for 12 s, on 70 groups and four cores of a busy machine. All gateways and the lane were paused three times for 4.5 s, with 0.7 s between. One run each, with every receipt checked.

| | Before | After |
|---|---|---|
| From the last pause until over 2,000 receipts a second | 9 s | 1 s or less |
| Hosts' CPU for each transaction, µs | 4,021 | 1,767 |
| A host's incoming connections | 83 | 39 |
| Hosts' pings a second, during the pauses | 1,761 | 739 |

The bounds were measured only together. That network never collapsed for good, so this run shows less than the fault did.

## What it costs, and what was left
- On a large network, a long chain of unsettled entries whose groups are really down is now recomputed at 25 links a second.
- There, a host may notice a dead group only after a second, if it is pinging another.
- A group that leaves a request unanswered for a second still counts as down, even if it only waits for an input. That now costs a bounded amount.
- The shares follow the number of hosts in the cluster file at the host's start.

## Bug 370: one line for all of a dead lane's attempts
A gateway asks hosts about dropped attempts oldest first, and only 16 a second while the answers are late. If those attempts' group is down too, their answers come at the rate of the budget above.
So later attempts that did not touch that group waited behind them, against P5. In a test whose hosts give no answer for 400 such attempts, the 100 attempts behind those waited for 25 s.

Attempts that touch a suspected group now have a line of their own, with the same bounds. The others then waited for 2.4 s: one second to take the lane for dead, and one for the first 16 questions, asked before the group was suspected.
Our first mend counted the sender's group, which takes part in every entry of its senders, and so gained nothing for half of the attempts.
