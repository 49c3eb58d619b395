# Chaos: what was tested, and what broke

The promises and their checks are in [docs/promises.md](../docs/promises.md), the bugs in [docs/bugs.md](bugs.md).
The checker was written from the design and the public API, after the system and apart from it.

## Decisions

**Judge a transcript.** The record is only JSON-RPC calls with their times. The alternative, reading the log as
`weft verify` does, trusts the nodes under test to say what happened, and can't see a wrong answer to a client. Receipts carry
positions, so no search for a linearization is needed: a read at `latest` is tried on each state between the newest position
that any client had heard of and the next `weft_position`. An unknown outcome could hide an entry anywhere, so the replay goes
only as far as every transaction without a receipt is known to be absent.

**A proxy on every link, not network namespaces.** It needs no root, so the same runs are in the test suite, and it cuts one
direction as easily as two. It costs one hook, `wire.Dial`. It holds bytes back instead of dropping them, which is what TCP
makes of lost packets.

**A shadow disk for power loss.** Every change also goes to Pebble's crashable file system in memory. A kill leaves the real
files; a power loss replaces them with the shadow's crash clone. An undo log of our own would have had to model folders again.

**P5 as liveness.** A bound in milliseconds would fail on a busy machine and prove little. A group stays down for at least
1.5 s after the calls that are judged, and until 20 more transactions have committed in a row elsewhere.

## The runs

All on one machine with 32 cores and other work on it: the load average was between 30 and 280. A run is 4 rounds of faults
at 200 tx/s plus about 50 of probes, unless it says otherwise. Each row is of the code after the fixes for the rows above.

| Seeds | Failed | Why |
|---|---|---|
| 1–8 | 5 | After a pause, a storm of voids that never ended: 64,000 in two minutes |
| 5, at 400 tx/s | 5 | P5, for one transaction. The record was lost unread; it looked like the next row's |
| 1–30 | 2, 30 | P5: a duplicate waited for a group that was down, and held up its sender |
| 31–120 | 38, 44 | The backlog never drained. A new network named its log twice and stopped |
| 121–200 | 125, 146, 149 | The backlog never drained, twice. A backup copied a damaged archive |
| 125–204 | 188 | The backlog never drained |
| 1–10, only outages | 5, 10 | P5: a group that answered pings but could not hear the log |
| 1–24, only outages | none | |
| 205–264 | none | |
| 1001–1006, 25 rounds | none | |
| 2001–2004, 22 rounds, 10 s retention | 2004 | The test was wrong: it kept asking for a receipt that was rightly pruned. "Pruned" is now an answer, and is checked against the retention |
| 2004–2018, the same | 9 of 15 | A jump of the leader's clock pruned the whole log. A backup missed a damaged block |
| 2004–2021, the same | none | |
| **1–210**, at 0556303 | **none** | |
| **211–340**, at 460cdd9 | **none** | |
| **341–382**, at aff0572 | **none** | |

| | Seeds 1–210 | Seeds 211–340 | 2004–2021, with pruning |
|---|---|---|---|
| faults | 2,034 | 1,236 | 919 |
| transactions replayed | 445,430 | 274,317 | 187,450 |
| … that had to commit beside a group that was down | 3,566 | 1,955 | 1,638 |
| duplicates | 208,081 | 131,551 | 88,057 |
| refusals | 9,858 | 6,048 | 4,462 |
| unknown outcomes | 146,050 | 97,957 | 62,531 |
| voids | 67,893 | 37,218 | 27,674 |
| leases | 13,596 | 7,395 | 5,697 |
| orphans adopted | 1,342 | 681 | 581 |
| entries recomputed | 3,210 | 1,174 | 1,802 |
| leader changes | 383 | 220 | 176 |

Of seeds 1–210, every one had voids and leases, 189 a change of leader and 132 a recomputation. They took 7 to 18 s each, and
33 s of CPU on average. To repeat them: `weft chaos --seed 1 --runs 210 --parallel 5`.

No run found a wrong receipt, a wrong value or a transaction that ran twice. What broke was liveness, and retention.

## Wrong guesses

The backlog that would not drain took four fixes, and each time the one before had seemed to be the cause.

1. Gateways stole leases from each other. True, but with that fixed seed 5 at 400 tx/s still had 3,552 voids, most of them
   inside a lease holder's batch. One transaction that was turned down made all after it void. With the batch stopping there: 899.
2. That fix also leased *all* of an attempt's stale keys when the study of a void timed out. On a starved machine it always
   timed out, so every lane got entangled with every other.
3. A lane predicted a whole backlog at once, at a cost that grew with its square: batches took up to 1.6 s, and leases last
   0.6 s. With batches cut to what they place, seed 125 recovers at 900 tx/s.
4. Gateways that had given up on each other both sent the same transactions to the lane. This one was inferred from the
   counters of seed 188 (8,021 used nonces for 11,715 placed), and not reproduced on purpose.

Four of the twelve planted bugs were at some time not caught, and none of them because of the checker. Two were planted where
the load never went. One left other guards standing: a host has three against a stale read. Dropping orphans was first planted wrongly, and finding it needs
a kill at the right moment, so it gets eight rounds. Looking for the reasons showed that `stale-host` gave its host too little
time to be asked, and the script was lengthened. Later "a read sees the next position" escaped a run: it shows only if the
next entry writes the key and is still in memory, which the readers left to chance. Now a probe asks for just that.

## After the lead came to run entries alone

| Seeds | Commit | Result | Faults | Voids | Leases | Leader changes |
|---|---|---|---|---|---|---|
| 401 to 460 | `a017dcf` | all passed | 543 | 21,582 | 4,222 | 98 |
| 461 to 600 | `bad56da` | all passed | 1,321 | 42,401 | 7,967 | 252 |

Seeds 601 to 640 then passed at `c28ae5c`.

## Not done

These runs were all on one machine. `weft chaos record` and `check` were tried only against a dev network, with faults from
`weft dev`.
