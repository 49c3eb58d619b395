# Two runs before a receipt

[Bug 177](bug-177-a-node-that-computes-wrongly.md): a gateway or lane gave a receipt on its own run, and hosts compared that up to four seconds later. By then a client had it, and later entries had built on it.
At a thousand machines, one that computes wrongly is to be expected. This page is the finishers' side: receipts, acknowledgements and settlements. [The rule](../docs/architecture.md#when-a-receipt-is-final) is in the manual.

## Who makes the second run

`peak` on one machine with 32 cores: 8 groups, 2 gateways, a lane and `--rtt 2ms`, from a cold start. Every receipt was checked, and right. Each cell has two alternating runs, of 5 s or, when saturated, of 200,000 transactions.

| The two runs | 2,000 tx/s: p50, ms | p99 | 12,000 tx/s: p50 | p99 | CPU, µs | Saturated, tx/s | CPU |
|---|---|---|---|---|---|---|---|
| Only one, and no forerunner | 14.8; 12.8 | 58; 48 | 25.5; 17.8 | 69; 46 | 1,561; 1,486 | 25,177; 30,634 | 951; 830 |
| The finisher's, and another gateway's (the fallback) | 16.5; 15.4 | 53; 51 | 24.7; 20.9 | 56; 47 | 1,672; 1,599 | 27,080; 28,574 | 921; 897 |
| **The finisher's, and one of three forerunners'** | 16.8; 16.2 | 58; 94 | 22.6; 21.6 | 51; 48 | 1,808; 1,802 | 24,625; 25,541 | 1,033; 1,007 |
| Two of three forerunners', and none at the finisher | 17.2; 17.3 | 58; 70 | 22.1; 23.1 | 54; 50 | 1,789; 1,820 | 23,731; 25,142 | 1,011; 998 |
| The finisher's, and one of two forerunners that other nodes carry | 16.6 | 53 | 21.7 | 52 | 1,686 | 26,579 | 918 |

Other tenants took the machine's cores from the end of the second round on, so there are two rounds and not three, and one of the last row. What ran after that says nothing of the designs:
at 12,000 tx/s the first four rows had a p50 of 313, 1,159, 142 and 23 ms, and the last row 245. Nothing was measured on separate machines, or with 400 groups.

- **A second run adds 2.0 and 3.4 ms at p50** at the low rate, of which the round trip is 2. The aim was under 3, and one round of two missed it. At 12,000 tx/s the two rounds differ by more than that. No effect on p99 shows.
- **To leave both runs to forerunners gains nothing.** It was 0.4 and 1.1 ms slower at the low rate, and took the same CPU: the finisher saves a run, but must ask all three, and unpack and hash an outcome.
  As built, it also falls back one link of a chain at a time when two forerunners are late, which was not measured. So the finisher keeps its run. [The patch](patches/both-runs-at-forerunners.patch) applies to `b2648d9b`, and has the other way, with the script and the switch for all five rows.
- **On one machine the fallback is the cheapest,** since it makes one more run where three forerunners make three. It is the fallback all the same. Forerunners find the inputs for themselves, a frozen one costs no hedge, and only they let a chain cross finishers without waiting for settlements. These loads use none of that.

## Decisions

| Question | Choice | What else was considered |
|---|---|---|
| What do two runs compare? | 64 bits. The top 16 cover only the entry and the inputs, and the rest covers all | One plain hash can't tell a node that ran wrongly from one that was given other inputs, so every entry after a wrong one would blame its runner |
| Does a chain wait for each second run? | No. Workers go on, and the loop releases in order | |
| How is a wrong result taken back? | It gets a successor, and each held attempt that took from it is linked into the graph again | To change the result in place would need a lock on every read of an input. To leave the rest of the chain to other nodes would cost a round trip for each link, for as long as the chain lasts |
| May a finisher run on one forerunner's inputs? | No, only on those that two have told alike | Running on the first answer was the plan. But its receipt needs a second forerunner anyway, so that gains only the time of one run, and a wrong forerunner would reach the finisher's graph |
| Where does a node get code for a second run? | It says what it lacks, and the caller sends it | From a relay: one missing contract would hold up its whole batch, and the run would need a third node |
| Is a heavy entry run at the finisher? | No. Its host's answer is the first run, by its digest, and another node gives the whole outcome | Without hosts, such entries would outrun them. If the host answers from its disk, which has too little, the finisher does run it |
| A call of code that was just created | The finisher takes the code from its writer, as it did for borrowed entries | It was left to hosts. But then the inputs of both runs would be one host's word |
| A resend | A host's answer counts if it matches the settlement. That is one more read, of a relay | To run it again would let anybody spend a gateway's cores with old heavy transactions |
| What if no other machine answers? | If most sequencers are on the finisher's machine, two processes do. Otherwise it waits | Always to wait breaks P5 where the only other machine has one group. In any other layout, a live log has a live sequencer elsewhere |
| A lane that has taken a gateway's results of precompiles | No node on that gateway's machine can match the run, and second runs use no cache of precompiles | To check each signature in the lane again costs 50 µs at the narrowest point |
| Who is blamed? | Whoever has lost on the same inputs, once the finisher's inputs are agreed | To blame at once is wrong: no checksum covers whether the sender's previous attempt was void, so a finisher's own earlier mistake could outvote a sound node |

## What failed first

- **The fallback fed itself.** If no node kept up, the first version sent each case to the one that lagged least, and hedged it from there. In a test with twice the load that the other nodes could run, 5,000 entries took 14,751 second runs, and only 3,400 had ended.
  Now a node gets work only while it keeps up, and the backlog waits in one line at the finisher. `TestSecondRunsSpreadAndDoNotMultiplyUnderLoad` allows a quarter more runs than entries.
- **The second run came after the first.** That adds the whole time of a run, and not only a round trip. Three of the pool's tests failed on it. The second run is now asked for when the entry is placed, if its inputs are final or were predicted. If they prove to be others, it is asked for again.

| On the pool's fake network, with round trips of 1 ms | Before | One run after the other | Side by side |
|---|---|---|---|
| A mint's usual wait, beside writers that take 8 ms | 7 ms | 16 | 7 |
| The longest wait of 300 racing authorizations | 656 ms | 1,005 | 655 |
| Offers to an overloaded lane | 8,728 | 10,354 | 8,854 |

- **Sixteen bits were too few to tell a wrong prediction.** One second run in 65,536 that was made on wrongly predicted inputs passed for one on the real inputs, and its sound node was blamed. The pool's long tests met that twice.
  The finisher now compares all bits for that. The sixteen only decide about a run that has lost, and then some node has computed wrongly.
- **A settlement named two nodes of one machine,** when a third run had brought the outcome. The simulation's new check found that.
- The changed seeds found [bug 564](bug-564-an-aim-that-doubled.md).

## What a second reading found
Each was found by reading, and then shown by a test that failed, in `agreement/reruns_test.go` or `entry/runsum_test.go`.

| Fault | Now | What else was considered |
|---|---|---|
| With two machines that differed, every node was asked in vain, which passed for silence. Then two processes of either machine could decide. A busy machine passed for silent too | Only the finisher's machine may use two processes, never against another machine's run, and not while another says that it is busy. Two machines that differ wait | To let the finisher's machine win keeps the entry moving, but gives a wrong answer whenever that machine is the wrong one |
| A lane's run on a gateway's results of precompiles could be matched by another node of that gateway's machine | Machines are compared | That alone stops a lane whose only other machine is the gateway's. So the lane then asks itself for a run without help |
| The lane was blamed for that gateway's mistake | The lane repeats the run without help, and then the gateway does. Whichever is wrong again is blamed | At first the gateway was blamed whenever the lane's repeat was right. So a passing fault of the lane stopped a sound gateway, against K8. Now nobody is stopped for a passing fault in such a run |
| A case waited for a paused node once all others had refused it | An overdue rerun does not keep the next round from starting | |
| Three heavy entries filled a node's window for light ones | Each weight has its own line and window | With two windows and one line, each step would walk through all cases of the weight that is full |
| The checksum hashed the outcome anew, so a wrong `Digest` reached the settlement | It covers both | To hash only the `Digest` is cheaper, but misses an outcome that was spoilt afterwards |

## What was still computed once

| | Now | What else was considered |
|---|---|---|
| The sender and the authorities | [Another machine recovers them](signers.md), where the log's nonces are no check | |
| A settlement's checksums of the receipt and the writes | The run's checksum covers them, and the settlement takes the very values that were summed (`Summer.Last`). Finishers and forerunners computed both already. A host's answer has no code, so a settlement with a digest leaves that out of `Writes` | To ignore them where there is a digest: a resend and `weft verify` have only the receipt to compare |
| Two machines that differ waited silently | After a second the node logs it, and says it in `weft status` and `weft_node_awaits_third_machine`. It waits on if one of the two dies, since the survivor may be the wrong one | |
| Heavy reruns went in the order of arrival | Clients take turns, by gas. With 100 of one client's in line, another's is agreed within 5 ms of the scripted world's time | Light ones keep the log's order, in which they are released |

## Heavy runs made forerunners late
Two slow tests failed on crowded cores, soon after the rule came in: `TestCallsThatReadTheBlockDoNotStopARealLane` and `TestRandomFaultsBesideTheAbuser`. The first had lost most of its margin, to three faults:

- **A question about heavy entries alone made a forerunner late,** since it is held until a run has ended. Every other case was then rerun, and after 250 ms steady calls went to the lane. One heavy call could do that.
- **Heavy meant two things:** over 1.5M gas at a forerunner, and over 3M at a finisher. A run between those took 40 ms in the forerunner's slow queue, and was rerun after 20 and hedged after 40, in one line with light ones.
- **A heavy case gave forerunners the time of one run,** though they queue. Now it gives those that still answer four times that, as it does any other node.

| The first test's case `NUMBER`, one run each on four shared cores | Before the rule | With it | Mended |
|---|---|---|---|
| The nodes' CPU, s | 96 | 139 | 107 |
| Reruns that gateways and the lane asked for | | about 515 | 31 |
| Another client's light calls: median, ms | 58 | 154 | 134 |
| The same: longest | 626 | 3,354 | 1,296 |

What is left is the forerunners' own runs, 11 s for each of the two. A run of under 1.2M of the slowest gas is still light, and may outlast a finisher's patience.

I guessed that the second test had the same cause. It had not: its nodes took 93 s of CPU before the rule and 104 with it, and it passed both times, on half the cores that it is given. In the failed run the machine was too busy to judge waits for 63 s of 133, and a gateway's loop was busy for longer than its whole process had a core.

## What it replaced
Sequencers compared each later settlement of an entry with the first, because a borrower's could hide the one that a client's receipt rested on. Both are agreed now, so that went, with its look-up for each settlement.
Finishers no longer settle on a host's word, or leave calls of new code to hosts.

## Tests
| Where | What is planted |
|---|---|
| `internal/attempt/finish` | A wrong write, event, gas or void, in the finisher, a second runner, a forerunner and a host. Nodes that are silent, slow, behind or on the same machine |
| `lab/sim` | One machine, of one, three or many, gets some entries wrong in all its nodes alike. Every seed checks each receipt and settlement on go-ethereum, that a settlement names two machines, and that no sound node is blamed. `TestAWrongRunInAnyRole…` takes each role in turn |
| `internal/ops/roles` | On the fake clock, a real gateway, lane or forerunner has another `CHAINID`, with forerunners up and down |
| `lab/promises` | `TestPlantedWrongRuns`, on real processes |

## What stays open
- A release that is wrong everywhere, and bytes that go bad in memory after the check. Without forerunners that includes the finisher's copy of an agreed input, since the second runner is given it. Hosts find that afterwards, as before.
- The outcome of an entry that relays have pruned rests on what hosts have stored, as witnesses and reads do.
- The simulation has no network of two machines, and no helped run. A lane's call to itself has run only against the scripted world, and if that run replaces its helped one, nobody is blamed.
- With forerunners a rerun still gets the finisher's inputs, so one forerunner that has other inputs loses to it.
- The fallback with 400 groups, and a frozen forerunner, have run only on the fake clock. The 2.0 and 3.4 ms were measured before the forerunner's later speed-ups.
