# Bug 124: read errors at a host's start cost its group's last store

## How it showed
A tester of the fix of [bug 104](bug-104-a-store-given-up-for-a-history-with-a-gap.md) found it. A group's only host was started while history was away, and for four seconds `strace` failed every read of its tables with `EIO`.
The host moved its store, which was whole, to `state.aside`. The group stayed down after the disk was well again, and without history it would have for good.

## Cause
[The review of bug 1](bug-01-copies-spread-damage.md#review) made `EIO` count as damage. A store that breaks while it is open is kept if nothing can replace it, but nobody asked that of one that breaks while it opens.

## Fix
Such a store is set aside only if the log, history, or an undamaged replica that the log continues can take its place (`canReplaceUnopened`, in `host/damage.go`). Otherwise the host tries to open it again each second.

An open store had a like hole. It was given up for a replica with known damage, which gives no copy. A replica now says that it is damaged, and then does not count.

## Tests
`TestTheLastStoreOutlivesReadErrorsAtItsStart` and `TestAStoreIsNotGivenUpForADamagedOne`, in `internal/host`, fail without the fix. `TestAStoreThatCannotBeReadAtItsStartIsReplaced` is the control.
The case with `strace` was run again, and the host came back with its state. The second hole was shown only by its test.

## Cost
`StockReply` has a new field.

## Review

A tester started a group's only host under `strace` for eight seconds, with history away. It failed the reads of the tables, of the manifest, of the `.log` files or of all files with `EIO`; the opening or `stat` of the tables with `EIO`;
and reads with `EUCLEAN` or `ETIMEDOUT`. In all eight cases the host kept its store, by waiting or by exiting, and then came back with its state. Real damage at the start did cost a last store: [bug 136](bug-136-damage-among-a-last-stores-keys.md).
