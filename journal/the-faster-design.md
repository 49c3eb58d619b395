# The faster design

After the second release, much of Weft was redesigned for 100,000 transactions a second, and gained features such as proofs, an explorer and EIP-7702. That work did not pass CI at the time: three runs failed, each in one slow test, [by chance](chance-failures.md).
Its own last check of the promises was incomplete, and it had open bugs. So the work on correctness began again from `d9dab741`, and became the third release.

The two lines have since been merged, as [version 4](version-4-formats.md). The commit `24a10cf7` is the faster design as it stood. Its pages in this journal, with bugs 353 to 380, describe that commit. These parts were left out:

| Part | Why |
|---|---|
| [The fence, and six sequencers](six-sequencers.md) | The third release mended bug 49 with pledges, which build on the vouching that the fence replaced. Both together would be five ways to rejoin, with no argument for their safety |
| Carriers: followers that pass records on | Three sequencers have none, and they were never tried with pledges |
| [The sequencers' short tail](sequencers-at-100000.md#what-a-sequencer-keeps) | It shortened the retention in four ways, and left fewer copies from which to seal damage again |
| [Its fix of bug 266](bug-266-a-recovery-spliced-two-sides.md) | It refused an honest recovery |

[A patch](patches/fence-carriers-and-short-tail.patch) against `d9dab741` has the first three's own files. Their callers, and the fourth, are only in that commit.

On one machine it carried 1.8 to 2 times the release's rate. On 400 groups it held 30,000 transactions a second for ten minutes, and missed the aim of 100,000.

## Its bugs that the third release had too

This was written before the merge.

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
