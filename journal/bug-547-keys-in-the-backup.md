# Bug 547: `weft recover` could put every private key into the backup

**Fixed.** A tester found it on real processes.

Without a backup, `--from` and `--out` are both new folders, so it is natural to give one for both, or one inside the other. The command took that. `ca.key` then lay in the backup, which the manual says to mount on every machine, since it "holds no private key".

The command now refuses an `--out` inside `--from`. It compares paths, and does not follow links. The test is `TestARecoveryPutsNoPrivateKeyIntoTheBackup`.
