# Bug 606: a restore failed if the running backup renewed its ledger meanwhile

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

After its whole copy, a restore said that no hash links the ledger to history, and advised `--join-gaps`. A ledger is renewed every ten minutes, so any longer restore failed every time.

It listed history once, but loaded the ledger again after the copy, and found it beyond that listing. It now loads the ledger once, before the listing, as a drop does. So does `weft verify --group`.
To list history again instead would move the restore's end between its steps, and an archive host's store must reach the same end as the snapshot.

The test is `TestARestoreOutlastsARoundOfTheBackup`.
