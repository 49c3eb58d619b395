# Bug 631: large spills wrote through the disk's floor

Found by a model that checked what Weft assumes of its libraries. A host had 30 MiB free, within its floor of 32, and took 16 to 24 MiB of those for a burst of events. No loss was shown.

**Cause.** The floor knew tables by the ending `.sst`. A large spill writes `temporary.N.dbtmp`, which Pebble then only links.

**Fix.** `database.Tables` creates its files with a write category of its own, which the floor guards. The spill then falls back to a batch, as on a full disk.
The finder proposed to guard the ending `.dbtmp`. But Pebble writes its options under such a name at each opening, so a store within the floor would no longer open.

**Cost.** A busy host now stands still at its floor as a quiet one does, and so meets [bug 628](bug-628-a-host-at-its-floor-frees-nothing.md) sooner.

**Test.** `TestALargeSpillStopsAtTheFloorAndAnOpeningDoesNot`. Before, the spill took 1 MiB with 0.5 MiB left above the floor.
