# Bug 109: what no node keeps is an error

**Open.** It is from the inventory of documented limits. Neither case gives a wrong answer.

## How it shows
- State that is older than the retention gets "pruned", unless the group has an archive host.
- Once every copy of some blocks and of their index is lost or deleted, a hash that was never saved gets "pruned history unavailable" in place of null.

## Why no fix is possible
Without the index, such a hash can't be told from one in the lost blocks, for which null would be a wrong answer. That takes the loss of all of history's stores and of the backup.

To answer for every position, some machine must keep every old value, on a disk that grows without end. An [archive host](../docs/history.md#old-state) is that machine. It can be added at any time, and is built from history, so
nothing is lost meanwhile. Whether to pay for it is the operator's choice.

## Tests
`TestOldStateIsReadWithoutAnArchiveHost` and `TestAnUnknownHashIsNullThoughAnIndexIsLost`, which are expected to fail.
