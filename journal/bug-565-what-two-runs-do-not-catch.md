# Bug 565: what two runs do not catch

**Open.** It is what is left of [bug 177](bug-177-a-node-that-computes-wrongly.md).

| Case | Why it stays | What finds it |
|---|---|---|
| A release that is wrong everywhere | All runs agree | `weft verify`, on plain go-ethereum |
| A sender that a gateway recovers wrongly from a signature | Every run takes the sender from the entry. A second run could recover it, which is not built | `weft verify` |
| A value that goes bad in memory after its match, on its way to the disk or to a caller | Each read would have to come from two replicas, and a group must go on with one | The replicas' tallies, if it was stored, and no replica has copied it first |
| A host's copy of an entry that goes bad before its run | An agreed settlement shows any change of the outcome, and so do forerunners, which read the log themselves. But no outcome depends on the payer or the record, which a host that runs an entry only copies. And a node that makes a second run on request is given the host's copy | For the outcome, the replicas' tallies. Replicas take no record or payer from their runner without a relay's match |
| Calls and traces | They run once, at a gateway | Nothing |
| A wrong result that an earlier release has stored | It was never matched | The replicas' tallies, and a restore. Only `weft verify`, once every replica has had to copy it |

A checksum of each packed entry, which the host would work out again before it stores the result, would close the case of the entry. It was not built: it means encoding each entry again on every runner, and guards a few hundred bytes that are unguarded again a moment later.

## Test
`TestALoneHostGivesNoValueThatHasGoneBadAfterItsMatch`, in `internal/host`, is marked. `TestAHostWhoseStoreIsWrongIsPutRightOnceItsReplicasAreBack` has what is kept.
