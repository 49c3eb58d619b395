# Bug 249: a leader that is cut off from a group's hosts alone stalls its moves

## How it showed
A tester of the core suspected it by reading, and a developer showed it with real processes. Of three sequencers, the leader was cut off from the old group's only host, and from nothing else.
A move did not end in 20 s. Transactions went on meanwhile. Once the leader had been restarted, the move ended.

## Cause
Only the leader drove moves (`driveMoves`), and it reads each page from the hosts itself. It hands over for its disk, its gateways and its links to other sequencers, but not for its links to hosts.

## Fix
Every sequencer watches the moves, and a follower tries one that has stood still for 3 s (`mover/turn.go`). Each page names the one before it, so several drivers can't spoil a move.
But a page that loses takes room in the log too. So whoever finds that another's page got in ahead of its own stands by, until the move stands still again. For the leader 1 s is enough.

A follower may not know that the log is full, so the leader now turns pages away before they reach it.

A hand-over of the lead was not chosen. The leader can't tell this cut from a group that is down, and clients would pay for each change of leader.

A move still needs one sequencer that reaches both of its groups.

## Tests
`TestAMoveEndsThoughTheLeaderIsCutOffFromTheHosts`, in `lab/cases/log`, failed without the fix. `TestOneSequencerAtATimeDrivesAMove` counts the pages that are wasted as cuts come and go, on a fake clock.
No test has a follower send pages to a leader whose log is full.

## Cost
During a move each follower asks the leader about it 10 times a second, and 4 more for each move. While a group is down, the followers ask its hosts too, and log that the move is held up.
A page that takes over 3 s, or a follower's that takes over 1 s, may be in the log once for each sequencer. No format or message changed.

## Review
A tester began 30 moves on real processes, of a contract with 100,000 or 300,000 slots, or of all addresses at once. Four clients set and cleared its slots meanwhile, in about 30,000 transactions.
Each move began with the leader cut off from the hosts, so that both followers drove it. Then came 125 random steps: cuts between sequencers and hosts or among sequencers, pauses of either, kills of sequencers, and cancels.
93 pages lost a race with another's. Every move ended or was undone, and after each every slot matched the tester's own record. `weft verify` found no mismatch.

With the disks of the leader and of one follower nearly full, and the leader cut off from the hosts, the other follower's pages were turned away every 3 s. With all three nearly full the move waited too.
Both ended once there was room, with every slot right. Those disks were simulated. The test with real processes fails if followers don't drive, and was not loosened. Slow links and five sequencers were not tried.
