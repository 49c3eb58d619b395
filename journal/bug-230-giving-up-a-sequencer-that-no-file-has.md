# Bug 230: a sequencer that the cluster file lacked could not be given up

## How it showed
A tester of the operator's tools killed `weft node add` of a sequencer after the log had the change, and before the cluster file had. Then all sequencers lost power. They came back with whole disks, and waited for the new one.
That could not be started, since it had no certificate. `weft node add` needs a leader, and `weft node give-up` said that there was no such sequencer. No data was lost.

## Cause
`give-up` went by its cluster file alone. The other commands get the present list from the leader, and this one is for when there is none.

## Fix
It first takes the newest list that any sequencer has (`useNewestList`, in `ops/membership`). All its checks go by that: the named ones must not answer, and all others must.

## Tests
`TestGivingUpASequencerThatTheClusterFileLacks`, in `lab/cases/log`, has real processes, and fails without the fix. The tester's script was run again.

## Cost
The command takes a moment longer while a sequencer does not answer.

## Review
A tester who had not written it found nothing. With real processes, the file lacked a sequencer that had been added, and all lost power.
The command worked when one sequencer had missed the change, when one had an old disk, and when one was dead and named too. It refused while one that was not named was paused or dead. Each time the counter was right, and `weft node remove` then worked.
The test fails without the fix. Not tried: a file that names none of the present sequencers.
