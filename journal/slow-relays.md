# A slow relay

## The problem
On [400 groups](forerunners-on-separate-machines.md), two of three relays lost over half of their time. Their zones' hosts fell seconds behind, and over a thousand times one stopped following to copy a peer. The brake came on, while the third relay idled.

A host left its relay only after a request had failed or was overtaken, and came back a second later. A quiet host waits 1.3 s for a page, so a relay that answered within that kept it for good.
A host also took its own lag for a reason to copy, though a slow relay causes that too: the settlements of one page's last entries come only with the next.

## The design
Package `relaychoice` judges a relay by its work. Its *cost* is a probe's round trip, plus how late the relay says that it is. That is its lag behind the leader, plus the lateness of its delivering loop.

- A host or history node probes its relay once a second, on its beat. If another may be better, it probes both five times, at the same moments.
- It moves if the other wins by a quarter, after a handicap: 5 to 10 ms for another relay, 40 to 80 for a following sequencer, and 150 to 300 for the leader. Each node draws its own, so an overloaded relay loses only some.
- A loser's cost is remembered for a hold, which doubles from 1 s to between 16 and 32. The way home is the same trial.
- Before a host copies a peer, it looks at its relay. If that has held it back in the last 3 s, it stays with the log, for up to 16 s.

| Option | Why not |
|---|---|
| The relay's lateness in its `Report`, as a sequencer's | All its followers would leave at one threshold, and return together a second later. It also misses a slow link or tunnel |
| The time of `Follow` itself | That is a long poll, and says nothing of the other relays |
| The age of the log's time | It needs clocks that agree, and blames every relay when the leader stalls |

## Results
`hot-pool` at 3,000 tx/s with 200 `eth_call`s a second for 14 s, on 32 groups, three relays and three forerunners, with round trips of 2 ms. Two relays are frozen for 12 s. The 20 cores were shared, and the builds ran in turn.

| Frozen for | Build | Hosts that stopped following | Moves | `eth_call`: p99, ms | Receipts: p99 |
|---|---|---|---|---|---|
| 380 ms in every 400 | Before | 45 | | 94 | 62 |
| | After | 1 | 68 | 47 | 58 |
| Again, with a quieter machine | Before | 7 | | 35 | 40 |
| | After, with the next change | 0 | 67 | 31 | 38 |

The 64 or so hosts of those relays moved about once each. The one that still left the log had stood still for 4 s after its move. By reading, either its open request stayed at the slow relay, or the next relay no longer had a settlement in memory.
A move now ends that request and looks those settlements up. That has no test of its own.

At this load a relay that is frozen for 30 ms in every 60 keeps up, and no host left the log with either build, on four cores. The effect on the rate at 400 groups is not measured here.

## Wrong guesses
- **The first test passed without the change.** Its host had a reader, whose hedged requests already found the other relay each second. So the old way failed only for hosts that nobody asks, which are most.
- The first runs were on four cores that other timed runs took at will. They showed nothing but that.
