# The check of the faster design

A reviewer who wrote none of the code checked `fcfb1ef5` on one machine with 32 cores. [Another page](last-check.md) says how the check was prepared.

**No run lost data or gave a wrong answer. But the check did not pass, and it is not complete.** Eleven runs and one simulated seed broke bounds on waits. No scenario was run again, and no limit was changed.

| | Planned | Ran | Failed |
|---|---|---|---|
| `lab/promises -strict`, seed 5102 | 60 | 60 | 4 |
| seed 5103 | 60 | 40 | 4 |
| seed 5104 | 60 | 32 | 3 |
| Simulated seeds | 10,000 | at least 1,500 from 510001, and 2,974 from 512001 | 1 |

The 132 runs had 2,128 faults and 9,871,220 calls. The judge replayed 2,556,772 transactions, and checked 3,304,526 receipts, 3,719,766 reads and 28,394,390 events. No verdict was `LIMITED`.
The runs reached the short path (364,376 attempts), borrowed entries (131,772), gathered reads (333,101 messages), second loops (28 s of work) and second shards (1.5 s).
**No balance moved a range,** so the one run of `upkeep` says nothing about such moves.

## A mistake in running it
The simulation was meant to run beside the scenarios at idle priority. We started it with `setsid`, on a kernel that then gives it a scheduling group of its own, so that priority did not hold against the nodes. We paused it after six and a half minutes.
Ten of the eleven failed runs overlapped with it. In each of the ten, the machine was too busy for waits to be judged for 2.7 to 67 s. The total of all runs is 183 s.

That does not clear those runs. The longest scenarios run first, so they are also the ones that met the simulation. `standstill` failed in its last backlog, which came at about the time of the pause or after it. It and `ranges` [have failed before](checks-of-version-2.md).

When the simulation was resumed, its watchdog counted the pause, and ended it with "seed 511782 has not ended in 3m0s". That seed passes alone. The second sweep shared the cores with the test suite, and was ended for lack of time.

## Every failure
The bound is 5 s without an excuse, unless another is given.

| Run | Broken | What was seen |
|---|---|---|
| `hanging-disks` 5103 | L2: 1.01 and 2.14 s, bound 1 s | **The machine was quiet.** While group 2's disks hung on reads, two resends of transactions that had receipts 20 and 42 s before were slow. Both got their first positions. Reads of receipts and logs took up to 2.4 s then. We infer that they first ask the hosts that hang |
| Simulated seed 512834 | P5, bound 1 s | **It repeats exactly,** with `weft-lab sim --trace --seed 512834`. Group 1 pauses at 1.809 s. Entry 84 needs groups 0 and 1, and group 0's runner gets its inputs from the log only at 2.728 s. The host that stands by has not stored it at 2.809 s. A fifth of the predictions are wrong in this seed. Why the inputs came so late is not known |
| `standstill` 5102, 5103 | L5: 9.06 and 11.47 s | The backlog after all gateways and lanes were dead for 25 s. They gave 1,600 to 1,900 receipts a second while it drained |
| `standstill` 5104 | L5: 6.62 s, 4 checks | Traces of a block, in the same backlog |
| `links` 5102 | L1 and O4: 7.33 s. L5: 5.95 s | Three sends while links were cut, and 38 checks with no fault in force |
| `links` 5104 | L5: 5.10 s, 8 checks | Proofs timed out, since history had not sealed their blocks |
| `ranges` 5102 | L5: 7.85 s, 4,364 checks | Chains of nonces that had waited for two minutes drained late |
| `ranges` 5103 | L5: 17.42 s, 42,137 checks. L6 | All of group 2 got old disks. One host was still catching up after 45 s, though its log shows progress. Events came late. The moves made no placement |
| `all-at-once` 5102, 5103 | L10: 11.51 and 31.16 s. S7 | Events came late after every node was killed. In each run, one of the abuser's requests ended without an answer, by a time-out or a refused connection. No limit was seen to be misapplied |
| `all-at-once` 5104 | L10: 6.36 s, 1 check | A block's trace, while nodes restarted in turn |

The rows of `links`, `ranges` and `all-at-once` rest on the judge's report and a few logs. Their records were not traced, so their causes are not established.

## The list of promises
[The judge's list](../lab/promises/promises.md) has every promise of the brief, and P1 to P7 and the failures in [the manual's page](../docs/promises.md). It says where the manual is weaker than the brief. The manual's other pages were not compared with it again.

## A second reading of changes to the check

| Change | As strict as the promise? |
|---|---|
| `afterOpenings` | Yes. An opening log may be left out only of a reply that has no room for the next transaction, and the next poll still owes it |
| `judgeGap` | Nearly. 65 s fits the manual's "up to a minute under load". But any receipt that took over a second counts as load, even if it only waited for its own earlier nonce. So the bound of 10 s can be lifted at an idle gateway. 37 gaps waited for over 10 s |
| The `browser`'s waits | For answers, yes. For progress, no: its waits and errors are excused under every fault, and under none. Proofs and lists are timed only after the faults. The client is new, so no earlier check became weaker |
| Three times as long to read back, with `-beside` | Yes. No promise bounds that time, and a missing transaction still fails the run |
| The drill's wait for sealing | Yes. It adds a condition before the destruction, and the recovery must still reach exactly the log's end. The drill no longer meets a store with a gap before its unsealed batches |

## Not covered
- 48 runs: 20 scenarios had one seed, among them `crowds`, `import` and `upkeep`, and 8 had two.
- About 5,500 simulated seeds.
- The four scenarios that failed beside the simulation, on a quiet machine.
- Planted bugs, the first release's folders, and the run on separate machines, which were no part of these runs.

## A whole sweep, afterwards
10,000 further seeds from 520001 ran on the quiet machine, and two failed. Seed 521002 is like 512834, which is bug 379.
In seed 524966 the lane's map has a use whose input is not the output before it. That is bug 380, and is not traced. The map holds only predictions, and the seed stops there, so its receipts were not judged to the end. [Both were done later](bug-380-a-doubted-witness-revived-old-uses.md).
