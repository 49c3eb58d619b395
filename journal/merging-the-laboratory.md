# Merging the laboratory and the manual

Both lines had changed the check of the promises. Where [the faster design](the-faster-design.md) had made it more lenient, the third release's form stays.

## The judge

| The faster design | Now |
|---|---|
| A nonce gap could wait 65 s, and the bound of 10 s counted only from the gateway's last receipt that took over a second. So one slow receipt of any client lifted it | 10 s again. A flood or a fault that the scenario names is still an excuse |
| No wait or failure of the explorer was judged | They are judged like any other client's. A proof or a list is excused only while a history node is struck, since a proof takes most of them |
| `three-sequencers` allowed the log to wait after a restart beside a dead sequencer | It must go on again, if the disk is whole |

`zone-reboots` tested only the fence, and went with it. The other scenarios of six sequencers have three.
In `lab/cases/log`, three tests of restarts are back at three sequencers. The test of majorities has both lines' cases.

## The upgrade

Nodes of the third release and this one don't talk, so the rolling test became two tests of the one stop. Both begin on the real binary of `48af630c`, under load, and the judge sees every answer from before the stop to after it.
One kills all nodes. The other restarts them one at a time, and compares the hashes of each node's files. It fails if a new node does not wait for the older ones.
With 14 nodes on a busy machine, all were ready 3.9 and 4.4 s after the last start, in one run of each. Their logs had only a few thousand transactions, so that says nothing of a large archive's conversion.
A third test follows the manual's way back with the old binary.

The test of an empty relay ran the second release's relay beside a new sequencer, which can't happen any more. It now runs an empty relay of this release, in a network that the second release began.

## The manual

Git put the faster design's lines of the changelog into the *second* release's section without a conflict, since that line took itself for the second release. Three of them described parts that were left out.

## A planted bug that its test missed

With "hosts wait for a silent group" planted, `TestALeadDoesNotWaitForEverForAnInputOfAHungGroup` passed on the merged code. We guessed that the gateway now finishes the second transaction without the host, and added a read from that host.
The test still passed, so the guess was wrong or not all of it: its host no longer waits for the hung group at all. [The cause was found later](the-merges-tests.md#three-were-weaker), and the test catches the bug again.
