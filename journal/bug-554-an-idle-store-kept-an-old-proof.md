# Bug 554: an idle archive host's disk kept an old proof

**Seen** right after the merge of the faster design. `history.TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition` failed every time:
the host's store "ends in block 33, and history has neither segments nor an index of blocks 1 to 579". The host had followed the log to about block 610.
Nothing was lost or wrong. The recovery asked the operator to vouch for a store that it should have been able to check.

**Cause.** A store has the proof of the newest batch that its host has seen, and a recovery links it to the surviving blocks by that.
The store wrote the proof only together with something else. Two accidents hid this:

- Before the merge, the engine called `Apply` for every reply of a relay, even an empty one, and that marked the store as unsaved. The faster design's idle hosts skip that.
- `Prune` marks it too. So only archive hosts, which never prune, were affected.

The first guess was the recovery's own check, which the merge had changed for imports. It was right.

**Fix.** A proof that differs from the saved one is now itself a reason to write, as the store's `Checks` already were. An idle host syncs in every twelfth round, which is once a minute and at least twice in a retention, and when it stops.
That is what it did before the merge.

**Tests.** The one above, and `store.TestAnIdleStoreSavesItsNewestProof`.
