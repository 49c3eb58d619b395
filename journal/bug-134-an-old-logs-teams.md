# Bug 134: a second recovery went back to an old log's teams

## How it showed
A tester of the fix of [bug 105](bug-105-a-deposed-leaders-longer-log.md) followed a doubt in its review, on real processes. A network was recovered without its sequencer's folder. In the new network a key was revoked, and a team was added.
That network was lost too, and the second recovery was also given the first one's sequencer. The revoked key worked again, and the new team's was refused, though the backup or another survivor had both changes.

## Cause
Teams of two logs were compared by the logs' clocks. A recovered log's clock goes on from the teams that it was given, so for a while it is behind that of an old sequencer which ran on after the last backup.

## Fix
The backup's teams always say whose they are, and those of a log that ran later win (`yieldTo`, in `ops/recovery/teams.go`). A log that a recovery made, but that never ran, comes last.

## Tests
`TestASecondRecoveryKeepsTheNewLogsTeams`, on real processes, fails without the fix in both cases, and its control passes. `TestTheTeamsComeFromTheLatestLogThatRan`.

## Cost
None. Teams that an earlier release saved name no log, and are compared by the clock until the backup next saves them.

## Review
A tester who had not written the fix read the change, ran nothing, and found nothing. `TestTheTeamsComeFromTheBestRaftLog` only has a new argument, and is as strict as before.
