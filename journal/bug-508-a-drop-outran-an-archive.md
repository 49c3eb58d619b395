# Bug 508: a drop went ahead while an archive host was being built

## How it showed
A tester of the operator's tools ran `weft history drop` while a new archive host said "building its archive from history". The drop succeeded. After one kill that host was down for good, and no archive of its group could be built any more.

## Cause
The command took a host that reads history to be *stranded*. But a host that has a replica ahead of it reads history before it ever tries the log.
The command then kept only what followed the host's stored position, which was not synced. Relays learn a host's durable position only once it follows the log.

## Fix
The command refuses unless each archive host is ready, or has stopped at a position that history no longer has.

## Test and cost
`TestADropWaitsForAnArchiveHostThatIsBeingBuilt` fails without the fix. An archive host that is only catching up with the log holds a drop up too.
