# Bug 295: backups onto a full disk used up the snapshots that a host offers

## How it showed
A tester suspected it from the code. A developer then had a receiver with a full disk try eight times. The next receiver, whose disk was sound, was told that the host "takes no more snapshots for now".
That lasts until a lease of two minutes ends, and a replica that needs a copy from that host waits meanwhile. Nothing is lost.

## Cause
A receiver that fails keeps its snapshot at the source, so as to resume. But one that could not save its plan can't resume, and took another at each try.

## Fix
It releases the snapshot if it can't save the plan.

## Tests
`TestAReceiverWithAFullDiskUsesUpNoSnapshots`, in `internal/platform/snapshot`, fails without the fix.

## Cost
None. Eight copies that are killed, each in another folder, still hold their snapshots for the lease, since they may resume.

## Review
A tester read the change, and saw its test pass three times, and fail without the fix. No real full disk was tried.
