# Bug 437: `weft restore` failed on a backup that another user had made

**Fixed.** A tester of libraries found it.

## How it showed
The manual's command, run as the nodes' user on a backup that root had made on the same file system, failed with "operation not permitted".

## Cause
Linux refuses a link to a file that one can't write. Pebble's `LinkOrCopy` returns that error, and does not copy.

## Fix
`database.LinkOrCopy` copies whenever it can't link. A database that keeps its files after damage to its catalog uses it too.

## Test
`TestARestoreCopiesWhatItMayNotLink` fails without the fix.
