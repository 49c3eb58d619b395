# Bug 521: a host that set a second store aside deleted its group's last

## How it showed
A tester read it in the code, and a developer showed it with real hosts in one process. A group's last store had its tables mislaid, so it did not open, and went to `state.aside`. An operator could have put the tables back.
The empty store that followed it was then damaged too, and took its place in `state.aside`. The group's state was gone. A store that `weft restore` had put there would have gone the same way.

## Cause
A host kept only the last store that it had set aside, whether or not anything had replaced the one before.

## Fix
Once the next store keeps up with the log, and for an archive host has all of the past, the host puts the file `REPLACED` in `state.aside`. It deletes only a folder with that mark.
Any other becomes `state.aside-2`, and so on (`host/folders/aside.go`).

## Tests
`TestALastStoreThatWasSetAsideOutlivesItsSuccessor`, in `internal/host`, fails without the fix. `TestStoresThatWereReplacedDoNotPileUp` has the other half.

At first the test stopped the host's replicas. Since [bug 524](bug-524-a-last-store-that-did-not-open.md) such a host sets nothing aside, so the test waited in vain, and CI refused that commit.
Now the replicas run, and the host has no room for their copy. Its checks are the same, and it still fails without the fix, in four runs of four.

## Cost
A host that restarts or fails again before it has caught up keeps one more store on its disk, for the operator to delete. So does one whose `state.aside` is from an earlier release.

## Two leads beside it
- A last store does open despite any damage that Pebble reports meanwhile, but a read that meets the damage still fails. `TestNoFlippedBitBecomesAnAnswer` was run once with the options of that last try, on every eleventh byte, and no answer was wrong.
- A lone host that restarts with unchecked results counts all later ones as unchecked too. By reading, that only makes a replica or a restore run more entries again.
