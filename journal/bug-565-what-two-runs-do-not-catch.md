# Bug 565: what two runs do not catch

**Open.** It is what is left of [bug 177](bug-177-a-node-that-computes-wrongly.md).

| Case | Why it stays | What finds it |
|---|---|---|
| A release that is wrong everywhere | All runs agree | `weft verify`, on plain go-ethereum |
| A misread sender that is another account in use, with just that next nonce | A wrong recovery gives a random address. [Only those that the log does not know](signers.md) are recovered twice | `weft verify` |
| The hash of a transaction whose nonce is not 0 | The gateway computes it once. A forerunner's check would come after the entry is in the log, and another gateway's would cost a round trip. The leader could check without one, but would hash every transaction of the network. That was not built or timed | Its client, who has the true hash |
| The finding that bytes are too long, or no transaction at all | That is given before they become a job, so that garbage costs no other machine anything | Its client |
| A value that goes bad in memory after its match, on its way to the disk or to a caller | Each read would have to come from two replicas, and a group must go on with one | The replicas' tallies, if it was stored, and no replica has copied it first. The log, for the newest results of a host that starts alone or is tied |
| A copy of an entry that goes bad before its run | An agreed settlement shows any change of the outcome, and so do forerunners, which read the log themselves. A relay's checksum shows a change of the record or payer at the host, but not at that relay. And a node that makes a second run on request is given the host's copy | The replicas' tallies |
| A record without a digest, in a restore | A restore has no other node, and checks only the receipt | The replicas' tallies, if they were restored apart |
| Calls and traces | They run once, at a gateway | Nothing |
| A wrong result that an earlier release has stored | It was never matched | The replicas' tallies, and a restore. Only `weft verify`, once every replica has had to copy it |

## Closed since: "invalid"
A wrong recovery fails about as easily as it gives a wrong address, and the answer "invalid sender (final)" could then be given for bytes that had run.
Whatever a core finds invalid now goes to [the check of signers](signers.md), whose checksum already had a value for that. If the gateway is outvoted, or nobody answers in 2 s, the client gets "unknown".
Each such refusal costs a round trip, and a check on another node. `TestATransactionThatHasRunIsNotCalledInvalidOnOneMachinesWord` shows it.

## Test
`TestALoneHostThatCannotAskTheLogGivesNoValueThatHasGoneBad` and `TestALoneHostGivesNoWrongValueThatTheThirdReleaseHasStored`, in `internal/host`, are marked. `TestAHostWhoseStoreIsWrongIsPutRightOnceItsReplicasAreBack` has what is kept.
