# Bug 603: the first upload of an import was listed as whole, and recovered nothing

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

## How it showed
`weft backup --upload` before an imported chain's first transaction exited with 0. A recovery said *group 0 has no snapshot*. After a second round the recovery ended the log, and then the restore failed, since it prefers the oldest upload.

## Cause
Position 0 also stood for "no snapshot". That was harmless while every backup had all of the import, but one with uploads leaves the groups' parts out.

## Fix
`LastWhole` says whether it has found one, and a recovery's start says what it is. Nothing stored changes, so existing backups work. To keep the parts instead would copy the whole state to one machine, which uploads exist to avoid.

The same mistake was in two more places. A recovery passed over a surviving host's store at position 0, and now takes it if the import's part is gone. And a backup's check took the genesis for a start without looking for that part.

A recovery from uploads now also says that its `--out` lacks the groups' parts, which a whole `weft verify` needs.

## Test
`TestAnImportComesBackFromItsStateBeforeAnyTransaction`, from one upload, from two, and from hosts' stores.
