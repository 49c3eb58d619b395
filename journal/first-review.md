# The review of the first design

What [the second checker](review.md) found before the gateway's core was replaced. The package `submit` that it speaks of has since been rewritten.

## On separate machines, at `cab7aac`

Fifteen machines with 48 cores: 3 sequencers, 2 relays, 3 gateways, 6 that hold 6 groups of 3 hosts, and the client. Each run was made once.
Their links are tunnels and their processors differ, so the times are no benchmark.

**Scripted**, one after another: a group paused for 10 s; another killed for 10 s; a gateway killed; the leader paused; a partition through
every role; two one-way partitions; a hosts' machine losing power; a gateway paused; a sequencer, a relay and three hosts returning with empty
disks, and as many others with disks 50 s old; all fourteen machines losing power within 2 s; the gateways cut off from each other; the leader killed.

**Random**, 23 in 77 s, after a quarter of all addresses was told to move: losses of power, four times of every host; kills of the leader, once with
a second sequencer; pauses of gateways and a relay; half the hosts cut off from the log; 10% packet loss with delay. No disk was emptied or rolled back.

**Full**, with `waiting` at 300 and `--flood 1000` for 40 s: a group paused for 12 s; then in the flood another killed for 27 s, and meanwhile a gateway killed,
the leader paused, another gateway paused, and all three sequencers killed. **Heavy** is the same with `--hashes 40000`, but of the sequencers only the leader was killed.

| | Scripted | Random | Full | Heavy | Verdict |
|---|---|---|---|---|---|
| Load, in tx/s | 2,000 for 150 s | 4,000 for 90 s | 600 for 80 s | 600 for 80 s | |
| Calls; transactions that ran | 843,662; 297,716 | 1,047,522; 354,203 | 306,611; 59,077 | 333,064; 47,680 | |
| Sends that ended unknown | 60,772 | 150,116 | 11,670 | 10,846 | |
| Sends told that a contract is overloaded; that a group is down | none | none | 74,702; 7,834 | 118,412; 7,983 | |
| Wait for a receipt: p99; longest | 9.1 s; 12.5 s | 40 s; 73 s | 19 s; 42 s | 27 s; 60 s | |
| P1: receipts; transactions told only "saved" by some send | 670,679; 2,755 | 790,886; 3,971 | 135,020; 662 | 108,413; 708 | kept |
| P2: receipts replayed | 297,716 | 354,203 | 59,077 | 47,680 | kept |
| P3: reads of state; blocks; subscriptions | 58,718; 3,048; 194 | 53,669; 2,067; 120 | 21,062; 1,891; 102 | 20,012; 1,991; 103 | kept |
| P4: only refused; duplicates | 16,532; 45,473 | 19,512; 57,277 | 28,996; 10,776 | 40,293; 7,984 | kept |
| P5: transactions and reads beside an outage or the flood | 16,894 and 2,905 | not judged | 9,137 and 3,829 | 8,832 and 3,613 | kept |
| P5: the slowest of those | 192 ms | | 277 ms | 545 ms | kept |
| P5: all had finished, of the 45 s allowed | in 8 s | in 16 s | in 20 s | in 32 s | kept |
| P6: cycles | 34,295 | 40,779 | 5,013 | 4,984 | kept |
| P7: digests, with all 18 hosts caught up | 5,047 | 2,763 | 2,635 | 2,376 | kept |

P5 is judged only while one group or the flood is all that is wrong, so in Full and Heavy not from the gateway's death on.
In the random run the client reached its own limit, and skipped 1,003 errands. At the same commit `weft-lab chaos` passed seeds 9100 to 9159, with 552 faults.

Earlier, scripted and random runs passed at `85ad1d7`, and runs with full gateways on one machine at `88f8ee8`. What those reviews found is in [bugs.md](bugs.md).

## The heavy flood on one machine

Three gateways with `waiting` at 300, 4 groups of 2 hosts and the client, on eight cores: `--rate 400 --flood 1000 --hashes 40000 --duration 60s`.
A group is paused for 9 s; in the flood, a gateway and the leader are each killed and paused; then another group is killed for 9 s.
It used to fail because the bounds counted calls and not their work. After that fix it passed once, draining in 30 s, and the default flood in 27 s. But repeated for this review, it failed:

| | At `9a86133` | At `cab7aac` |
|---|---|---|
| The gateway that was started in the flood | Most reads took seconds, for 35 s | Its median read took 13 ms |
| P5: transactions beside an outage or the flood that finished in time | **4,274 of 4,566** | 4,639 of 4,639, the slowest in 939 ms |
| P5: all had finished, of the 45 s allowed | **No: the client gave up on 39** | In 35 s |
| The other promises | kept | kept |

That gateway did not know yet that the function is slow, and predicted hundreds of its calls at once. `cab7aac` predicts one first.
It has passed this run once, and with 10 s to spare: a slower machine may not drain in time.

## Changes, as a second reader saw them

The changes to `submit` from `4ed8894` to `7345462`, and to `wire` and `cores` since `50490cf`, were read for wrong answers, lost data, sends that never end, panics and leaks.
That found one fault: resends that are put off were not bounded in bytes, which `9a86133` fixes. One oddity stays, and costs only time: a full gate
also turns away the retry of a saved transaction, which is then taken up again from the log.

| Change to a test | Verdict |
|---|---|
| `submit` since `6238c51`: `lobby_test.go`, `room_test.go` | As strict: only arguments changed, and each has a new test. `convoy_test.go` went with its feature |
| `review/` since `50490cf` | Stricter: more sends count as duplicates, and refusals and silent subscriptions are judged. The flood's own calls are owed nothing by P5 but an end |
| `9f210e0`: anvil mines `forge script` at once, and a tap carries the bytes | As strict. Weft's side is asked the same, and nothing that is compared depends on blocks |
| `ab6c9f0`: the bench's free figure | The first figure is unchanged. The second is sound as defined, but excuses a transaction that had a way through only between its first look and the last |
| `submit` up to `6238c51`: `absent_test.go`, `turns_test.go`, `lobby_test.go` | As strict |
| `submit`: `gate_test.go` | Looser: it was told that the gate is full, so nothing checked when that is. A new test does |
| `host`: `recovery_test.go`, and `inputs_test.go` for `adopt_test.go` | As strict, and stricter |
| `store` | Stricter, but the crash test no longer read results after a scan. It now does both |
| Planted bugs | The wait for a silent group had spread to gateways, where it is easier to catch. It is in hosts alone again. All 12 were caught |
| The last digests in `review/`; the edits in `2949622` and `a9484c7` | At least as strict as before |
| `schedule/testdata/urging`: 6 generations, not 2 | As exact. The system changed, and only for entries that nobody waits for |
| `weft bench` pacing its resends after refusals | Looser: it spared an overloaded gateway. It is now off unless `--resend-rate` asks for it |

## Not checked

By this client: backup and restore, changes of nodes, full disks, pruning, clock jumps and five sequencers, which `weft-lab chaos` has; filters,
`newHeads`, batches, limits, tracing, gas estimates, and every figure for speed. No run had a disk that hangs: a gateway bears about 750 new
senders a second that wait for such a group, by its constants, and beyond that the others queue. A client can't see a vote, so P7 for
sequencers shows only as nothing being lost. No flood was spread over many slow functions.

`9a86133` and `cab7aac` have had no second reader, nor have the five fixes of the first review, up to `85ad1d7`.
