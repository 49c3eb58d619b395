# Bug 442: traces that waited for a group shut out their client's other traces

A tester of clients kept 16 traces open for a block whose group was down. The trace of another block then took 29 s. The state of whole blocks was fetched in one of eight turns, whichever groups it needed.

The client now pays for that fetch beforehand, and holds no turn during it. `TestTracesThatWaitForAGroupHoldUpNoOtherBlocksTrace`, in `lab/cases/reads`, fails without the fix.
A client may have more of those fetches open at once. Their rate is bounded as before.
