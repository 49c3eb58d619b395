# Bug 28: a host with an old disk raised the alarm that a settlement differs

## How it showed
A host ran old entries from the log, rightly, and counted some of their settlements as differing. That pages the operator, and the mark could have excused a later settlement that was really wrong.

## Cause
When a relay spared an entry from pruning, it could replace a claim's writer by a witness. The host's list of inputs, which has only the claims with a writer, was then shorter than the settlement's.

## Fix
A relay never changes an entry whose settlement states its inputs. It has no need to, since it [now spares that settlement](bug-31-a-group-returns-after-the-retention.md).
An entry that it does change has a settlement without such a list, so there is none to compare. The comparison itself stays byte for byte.

## Tests
`TestASparedEntryRaisesNoAlarm`, in `internal/host`, and `TestSparedEntriesKeepTheirSettlements`, in `internal/relay/logstore`.

## Cost
None beyond that of bug 31. Hosts now compare the settlements of spared entries too, which they mostly could not get before.

## Review
A reviewer read the walk for a way to change an entry whose settlement states its inputs, and found none. A run of `weft-lab chaos` fails if any host finds a settlement that differs.
In eight runs with two outages beyond the retention each, hosts compared 218,368, and none did.
