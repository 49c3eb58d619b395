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
[Bug 361](bug-361-a-replica-copied-unconfirmed-results.md) and bug 266 were mended anew, since its fixes changed messages. Its other bugs seem by their descriptions to be of the new mechanisms, but were not tried on the release.
