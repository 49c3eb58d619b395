# The faster design, which is not in the product

After the second release, much of Weft was redesigned for 100,000 transactions a second, and gained features such as proofs, an explorer and EIP-7702. That work never passed CI: three runs failed, each in one slow test, [by chance](chance-failures.md).
Its own last check of the promises was incomplete, and it had open bugs that the release does not have. So the work on correctness began again from `d9dab741`.

Both patches apply to `d9dab741`:

| Patch | Holds |
|---|---|
| [the-faster-design.patch](patches/the-faster-design.patch) | The code, tests and manual. It changes the seeds of the simulation's planted bugs, which must not be taken over unchecked |
| [the-faster-design-journal.patch](patches/the-faster-design-journal.patch) | Its journal: about fifty pages, with every measurement, and bugs 353 to 380 |

On one machine it carried 1.8 to 2 times the release's rate. On 400 groups it held 30,000 transactions a second for ten minutes, and missed the aim of 100,000.

## Its bugs that the release has too

[Bug 359](bug-359-a-put-made-the-store-anew.md) was taken over with its fix and test, and so were its corrections of tests that failed by chance.
[Bug 361](bug-361-a-replica-copied-unconfirmed-results.md) and bug 266 were mended anew, since its fixes changed messages.

We first took its other bugs to be of the new mechanisms. That was wrong for [bug 353](bug-353-a-catalogs-marker.md), so each was then read again, beside the third release's code. Only 353 and 369 were tried on that.
No page has the number 363.

| Bugs | Does the third release need the fix? |
|---|---|
| 353 | **Yes:** it loses a database. Taken, and widened |
| 369 | Not first. A relay here has the same two waits of 250 ms, so it may say "not ready" for a moment. With one source after another starved, 25 times on a fake clock without delays, it never did. It takes a slow link or a busy machine too, and changes no answer |
| 375 | No. It needs a sequencer that keeps less than the retention, and here every relay keeps all of that |
| 362 | No. It is of the archive in segments |
| 367, 368 | No. They are of signed checkpoints |
| 356, 366 | No. They are of the groups' windows, which replace this release's admission |
| 371, 376, 377, 378 | No. They are of the short path and of the lane's several loops |
| 374 | No. It is of EIP-7702 |
| 360 | Not by itself. The console takes a number for a position here too, and has no page for a block. The fix needs the explorer |
| 354, 355, 357, 372 | Not first. The lane here has the same rules, so it may well have these waits. None changes an answer, and each fix is written for the new lane |
| 364, 365, 370, 373 | Not first. These are the links of a collapse at 400 groups, at rates that this release does not reach. They cost time, and their fixes change how finishers get inputs |
| 358, 379, 380 | There is no fix to take. They are simulated seeds of that design which were not traced |
