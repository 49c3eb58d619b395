# Bug 513: a leftover copy would have replaced a restored store

## How it showed
A tester found it by reading. A host that stops just after it has copied a replica leaves `state.copy`. A test showed that `weft restore` left that in place, and a host's start puts it over `state`.

## Cause
The restore knew only of `state`.

## Fix
The restore first does what the host would: the copy becomes the store, though the old store is set aside and not deleted. It then treats that like any store that it finds, so a copy that is further than the backup stays.

## Test and cost
`TestARestoreLeavesNoCopyThatWouldReplaceIt` fails without the fix. One more store may be set aside.
