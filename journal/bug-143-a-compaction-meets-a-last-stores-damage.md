# Bug 143: a last store whose damage a compaction met was opened again for ever

## How it showed
A tester of the fix of [bug 136](bug-136-damage-among-a-last-stores-keys.md#review) suspected it from reading. The test below then showed a group's last store that was open for a tenth of each second, and never longer.

## Cause
A store was opened without compactions only if it had failed to open. Pebble's opening usually waits for a compaction that is due by the number of tables, so that kind was covered.
But one that is due because of deleted keys begins a moment later. It broke the open store, which was then opened again, with compactions.

## Fix
The store notes that a compaction has met damage. If nothing can replace it, it is opened without compactions for as long as it is damaged (`uncompactable`, in `host/host.go`).

## Tests
`TestTheLastStoreOutlivesDamageThatACompactionMeets` fails without the fix.

## Cost
As for bug 136: such a store grows, and reads more and more slowly, until it is replaced. After a restart of its host it breaks once more.

## Review
A tester only read the change, and found no fault, and its test fails without it. The mark is dropped as soon as the store in use is not damaged. It was not tried on real processes.
