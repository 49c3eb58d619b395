# Bug 636: a joined machine took no orders once it had another machine's cluster file

**Fixed.** A model that tested healing found it, on real processes.

Machines fetch only the list of nodes, so the first machines' files never list later ones. A joined machine that was given such a file took itself for unlisted at its next start. It printed "Ready", sent no heartbeat, and `weft restart` waited for ever.

A machine is now known by its key (`identify`, in `ops/machine`), unless its folder has other machines' keys too, as the operator's does. That also mends machines that have such a file already.
To send the machines with each list would need a new message, and would not help with an old copy of the file. To refuse to start would stop the machine's nodes.

The test is `TestAMachineIsKnownByItsKeyWhicheverFileItHas`.
