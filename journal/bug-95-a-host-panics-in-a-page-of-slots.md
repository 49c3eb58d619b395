# Bug 95: a host panicked while it read a page of slots

## How it showed

The tester of the core found it, twice, with no fault: under ordinary load on crowded cores, a host ended with a nil pointer in `readSlots`. Any call of a contract that a gateway had not seen could do it.

## Cause

`readSlots` took the graph's list of unstored tasks under the lock, and walked it afterwards. Since the fix of [bug 64](bug-64-a-backlog-in-bounded-memory.md), storing those tasks clears that list, to free their outcomes.

## Fix

It copies its part of the list under the lock. The other callers of `Prefix` were read: they walk it under the lock, or are the one that stores.

## Tests

`TestAPageOfSlotsIsReadWhileResultsAreStored`, in `internal/host`, panics without the fix.

## Cost

A copy of up to 4,096 pointers for each page. Not measured.

## Review

Held. Its test passed three times under the race detector. Storing clears only the list, and leaves the tasks and their outcomes as they are, so a copy of the list is enough. The other callers of `Prefix` were read again.
