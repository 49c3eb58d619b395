# Bug 630: `weft up` could not start on a full disk

**Fixed.** A model that tested healing found it, on real processes with small disks.

Another program kept the disks of a group's machines full, and each `weft up` was restarted. It then ended at every start, so the group went from full to down, and no balance could copy it.

It deleted `launcher.json` when it stopped, the other program took that block, and it gave up when it could not write the file again. The ballast protects only hosts.

The file is now overwritten in place, with spaces at a stop, so it keeps its block. That alone would not help where the last release has deleted it, or on a file system that copies on write.
So a machine also runs its nodes without the file, and tries to write it each second. Until then only the subcommands of `weft up` can't reach it.

The test is `TestAMachineRunsItsNodesThoughItCanNotWriteItsContact`, in `ops/launch`.
