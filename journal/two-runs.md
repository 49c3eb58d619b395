# Two runs before a receipt

[Bug 177](bug-177-a-node-that-computes-wrongly.md): a gateway or lane gave a receipt on its own run, and hosts compared that up to four seconds later. By then a client had it, and later entries had built on it.
At a thousand machines, one that computes wrongly is to be expected. This page is the finishers' side: receipts, acknowledgements and settlements. [The rule](../docs/architecture.md#when-a-receipt-is-final) is in the manual.

## Who makes the second run

MEASUREMENTS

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
| A lane that has taken a gateway's results of precompiles | That gateway can't match the run, and second runs use no cache of precompiles | To check each signature in the lane again costs 50 µs at the narrowest point |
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

- **A settlement named two nodes of one machine,** when a third run had brought the outcome. The simulation's new check found that.
- The changed seeds found [bug 564](bug-564-an-aim-that-doubled.md).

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
- Witnesses, reads, `eth_getTransactionReceipt` and the outcome of an entry that relays have pruned rest on what hosts have stored.
- The second run of a heavy entry is charged to no client. It has a quarter of a node's cores at most.
