# Bug 249: a leader that is cut off from a group's hosts alone stalls its moves

**Open. No fix was tried.** It costs only a move's time.

## How it shows
A tester of the core suspected it by reading, and a developer showed it with real processes. Of three sequencers, the leader was cut off from the old group's only host, and from nothing else.
A move did not end in 20 s. Transactions went on meanwhile. Once the leader had been restarted, the move ended.

## Cause
Only the leader drives moves (`driveMoves`), and it reads each page from the hosts itself. It hands over for its disk, its gateways and its links to other sequencers, but not for its links to hosts.

## What a fix needs
The leader can't tell that cut from a group that is down, so a hand-over whenever a move is held up would send the lead round for as long as an outage lasts.
A follower could drive a move that has stood still for some seconds, since each page names the one before it. But only one should, and it must stop when the leader goes on, or every page is in the log several times.

## Test
`TestAMoveEndsThoughTheLeaderIsCutOffFromTheHosts`, in `lab/cases/log`, is expected to fail.

## Review
