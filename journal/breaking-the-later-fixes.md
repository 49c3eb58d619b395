# Trying to break the fixes that followed the merge

Bugs 362 and 553 to 563, and the shared search for older nodes, were tried on real processes, on four cores of a busy machine. Nothing was lost. The three releases were their own binaries.

## What was mended
- [The dumped block had a made-up hash](bug-555-answers-for-the-old-chain.md#the-dumped-blocks-hash).
- [One sequencer that was cut off could end an upgrade's way back](searching-for-older-nodes.md). That was found by reading, and shown on the fake clock.
- No test of the hand-over ran the sequencer's own loop. The new one failed 10 times of 10 without the loop's condition, and passed 170 of 170 with it.
- The manual said to begin indexers at an imported network's first block, which `earliest` names. That was false of Ponder and of ethers.

## An imported network
| Client | |
|---|---|
| viem 2.58, web3.py 7.14, `forge create`, a fork by anvil, Subsquid from the first block, and the console's blocks, address and transaction in Chromium | They work |
| ethers 6.17 | It sends and listens. It turns `earliest` into block 0, which is also `queryFilter`'s default, so both need the first block's number |
| Ponder 0.16 | It asks for the block before `startBlock`, again and again. From the second block it found all 6 events |
| cast 1.7 | 7 of 10 commands worked. `chain` and `find-block` get the old chain's error. So did `run`, for a transaction that read an old block's hash |

To serve the dumped block for Ponder's sake would bring back a made-up hash and time. The first block lasts 100 ms at most, and begins with the log.

Of 32 forms of a genesis file, 16 were taken. 14 gave the same root, one had no accounts, and one had Nethermind's `constructor`, which was named as ignored. The other 16 got an error, and left no folder.

## Long revert reasons
Each run had 63 reverts of 0 to 780,000 bytes, which held a slot, a block's hash, the mix and the caller. For each 21 it asked 150 questions: receipts, blocks' receipts, two kinds of trace, proofs and addresses' lists.
There were seven runs: one of this release, and two upgrades from each earlier one. In the second, history was down until the upgrade, so this release sealed the old rules' entries.

No answer changed after pruning, with every host down and history restarted, after a drop of the blocks that held the code, or after a recovery. After that, proofs were served but not compared, since their signer changes. `weft verify` fails after a drop, which the manual now says.

Then 2,400 senders at four gateways each sent a revert of 780 KB, while the sequencers were paused for 2.5 s.

| | Largest block of each round | History's peak until then, in MiB |
|---|---|---|
| Release 3 | 199, 488, 466 | 702, 1,029, 1,029 |
| Now | 231, 330, 263 | 734, 734, 736 |
| Now, another run | 302, 338 | 663, 733 |

Reading the largest block's receipts from history took 1.3 s, and with its raw receipts raised the peak to 991 MiB. Gateways peaked at 0.9 to 1.5 GiB, and in release 3 at 0.9 to 1.3. The block of 989 that bug 561 began with was not reached.

## Streamed traces
Three `trace_filter`s and a `trace_block`, of 6 to 33 MB, were read while nodes were killed, paused or restarted: 40 streams in all.
28 were whole and unchanged, since the nodes were back within 4 s, or the gateway was stopped in good order. The other 12, whose gateway was killed or whose history stayed away for 33 s, ended in a broken connection. None ended cleanly and short.

## The one stop
Of 11 nodes of release 3, these were restarted on this one: the hosts; the sequencers; all but a sequencer, the gateway, or a host; and all but a host with the sequencers down.
No byte of any folder changed. After each of the first five the network went back to release 3, and after the last it was upgraded, with the same 106 answers.

## A lone sequencer, and hand-overs
The sequencer was killed 24 times under load. Eight times its unsealed segment was then flipped, cut, zeroed or deleted, and three times the second copy. It mended the eight, and all 13,302 receipts stayed.

Twice the harm hit a segment whose second copy still lay beside it, but whose seal seems to have been saved. The start deleted that copy, and reported the damage as for any sealed segment.
In the run that was followed, the network went on, and the node was ready after 21 s, about when the segment was due to be pruned.

A leader of seven was removed three times in a row under the check of the promises. Each took one election.
`TestHandOversThatAreLostDoNotStopTheLog` fails if every hand-over renews the hold: 1 record is then saved in 150 ticks.

## The changed tests
Tests' names were compared before and after, and each commit's removed assertions and numbers were counted, which showed nothing lost in the splits. The changes to `e2e/explorer.js`, `checkBlocks`, the tests of bugs 362 and 553, `lab/bench` and `testnet.Up` were read. None is weaker.
Bug 362's new test covers only a lone archive, which is all that the bug was about.
