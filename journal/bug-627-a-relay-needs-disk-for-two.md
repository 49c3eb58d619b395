# Bug 627: a relay that was away needs disk for two archives

**Partly fixed.** Found by a model that tested the nodes that keep data, with real processes on small disks. A relay had a quarter more disk than it had ever used, and was away for 1.75 retentions. It copied an archive beside its old one, filled the disk, exited, and never started again.

**Cause.** Nothing asked whether the copy would fit. A start removed `relay.copy`, but the remains were in `relay.copy.part`.

**Fixed:** the crash and the remains, as for [bug 626](bug-626-a-copy-that-cannot-fit.md). The relay starts on a disk that an earlier release has filled, says how much room it needs, tries every 15 s, and comes back once it has that.
`TestARelayBeginsNoCopyThatCannotFit` failed before, with "opening the relay's archive: … no space left on device".

**Open:** without room for a second archive it waits for a person. `TestARelayThatWasAwayNeedsDiskForOnlyOneArchive` is marked. Two ways were read through, and neither was built:

| Option | What stands in the way |
|---|---|
| Prune the old archive by the log's real end | Pruning spares half a retention after an era's last settlement, since later attempts may name it, and those are in the part that this relay lacks. Half an archive stays, so the disk of the find would still be too small |
| Delete the old archive first | It has the nonces and code, and may be the last sound copy: a source's damage shows only when the copy is read through. It would be safe after two other relays had proved their archives whole, which no message does yet |
