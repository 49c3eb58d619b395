# Bug 741: a drain waited for ever for a replacement at its floor

**Fixed.** A model that tested small disks found it on real processes, by draining an archive host's machine.

**Cause.** [The fix of 635](bug-635-a-drain-waited-for-a-dead-heir.md) called a disk full below 1 MiB. A host stops at its floor, which is up to 256 MiB, and refuses a copy earlier still.

**Fix.** The drain's patience now also runs while a host says that it lacks room and gets no further than before, in its copy or its position.
To compare with the floor would miss a host that stops just above it. To go by the reserve alone would give up a host that is about to get ready there.

**Limit.** A replacement that is outside its reserve is still waited for without a limit, even if its copy does not fit and history can't help. The drain prints why.

**Test.** `TestAnHeirWithinItsReserveIsStuckUnlessItGetsFurther` has the rule, but not the drain's loop.
