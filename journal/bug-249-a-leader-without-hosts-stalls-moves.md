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
