# Bug 547: `weft recover` could put every private key into the backup

**Fixed.** A tester found it on real processes.

Without a backup, `--from` and `--out` are both new folders, so it is natural to give one for both, or one inside the other. The command took that. `ca.key` then lay in the backup, which the manual says to mount on every machine, since it "holds no private key".

The command now refuses an `--out` inside `--from`. The test is `TestARecoveryPutsNoPrivateKeyIntoTheBackup`.

At first it compared only paths, so a link on either side still put the keys there. It now also compares each folder above `--out` with the backup's by its inode, which sees through mounts too. It does that again once `--out` has been made, since both may have been new. The test is `TestNoLinkPutsAPrivateKeyIntoTheBackup`.
