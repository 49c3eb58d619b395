# Bug 634: a drain never ended if a zone fell silent during a healing

**Fixed.** A model that tested healing found it, on real processes.

A machine died, its healing began, and the rest of its zone went away. The operator drained the machine, as status advised, and the drain waited for ever.

Whether a repair was ordered was copied once, when it began, and one that was not stands still during a hold. Nor does any machine count as dead then, so even an ordered repair waited for a silent one.

Each round now takes that from the roster: a repair goes on during a hold if either of its machines is being drained, or its old node has a transfer. [The deadline](bug-632-a-stuck-replacement-blocked-its-set.md) gives up a new node on a silent machine.
It waits for the healing delay, and ten minutes at most. To give it up at once would throw away hours of copying for a short cut. The drain's plan no longer names a silent machine.

The test is `TestADrainEndsThoughAZoneFellSilentDuringAHealing`.
