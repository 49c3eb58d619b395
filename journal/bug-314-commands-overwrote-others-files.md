# Bug 314: `weft backup` and `weft certs` overwrote files that were not theirs

## How it showed
A tester gave `weft backup --to` folders that were in use. It replaced another network's cluster file, and wrote into a live store of history, whose node then stopped. In a third it overwrote `teams`, and `weft recover` later deleted `work`.
With `ca.crt` missing, `weft certs` made a new authority over the old one's key. Each exited with status 0.

## Cause
Both took the absence of one file, `network` or `ca.crt`, to mean that the folder was new.

## Fix
A backup begins only in a folder that holds nothing. Empty files and folders, `lost+found`, hidden names and its own unfinished first file don't count.
A new authority is made only in a folder with no certificate and no key. The file `ca.unfinished` marks the one key that may be replaced: that of a first run which was interrupted before it had written the certificate.

## Tests
`TestABackupTakesOverNoFolderThatHoldsSomething`, in `ops/backup`, and `TestAMissingAuthorityIsNotMadeAnew`, in `platform/certs`, fail without the fix. The tester's five cases on real processes are now refused, and change nothing.

## Cost
A backup that has lost its file `network` is no longer taken up again: put that back, or begin in another folder. Nor can a new backup share its folder with, say, its own log.

## Review
A reviewer repeated the five cases on real processes, and each was refused. Interrupted first runs were only read through.
