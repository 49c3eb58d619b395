# Bug 281: with history dropped, an archive host never copied one that had begun from a backup

## How it showed
A tester restored a group's two archive hosts from a backup, dropped old history, and emptied the disk of one. It stayed down, though the other had all that it had had. `weft node replace` of the other waited for ever.
So the old state since the backup had one copy, and there was no way to a second. No answer was wrong.

## Cause
An archive host copied only from one that had every position since the genesis. Otherwise it asked history, for ever.

## Fix
It copies from any archive host whose past begins no later than its own. And if it has nothing, and every history node says that the start is pruned, it copies the one whose past begins first (`catchUpArchive`).
A history node that is down is waited for, since it may have more. If history's gap is in the middle, the host still builds up to there and stops, as the guide says.

## Tests
`TestAnArchiveHostCopiesOneThatBeganFromABackup`, in `lab/cases/operator`, has real processes, and fails without the fix. The tester's script was run again.

## Cost
If the missing start of history is put back later, that host does not have it until it is given an empty disk again.

## Review
Another tester ran the first one's script, which passed, and the test three times. It fails without the fix. While history was down, the empty host waited.

One more cost showed in a group that also had an archive host with all of the past. While that one was down, the empty host copied the restored one, where it used to wait, and kept the shorter past after the other's return.
Nothing was lost: `weft node remove` refused to take the whole one away, and with an empty disk again the new host copied it. The guide now says so.
