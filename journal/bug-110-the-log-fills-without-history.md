# Bug 110: while history is down or has a gap, the log fills, and at last transactions are refused

**Open.** It is from the inventory of documented limits.

## How it shows
Nothing is pruned while history seals nothing, or has a gap. After 32 GiB of log, or when the disks are nearly full, new transactions are refused. Saved ones finish, and nothing is lost.

## Why it stays
While history is down no fix is possible: disks are finite, and the relays then have the only copy of saved transactions. They must either drop those or take no more.

A gap that no node can fill means that every copy of some blocks is gone, which is outside the fault model. Pruning could go on beyond it. But whatever destroyed those copies, such as a bucket's rule of expiry, would then
destroy the next ones too. So the relays keep theirs until a person has looked, and one setting ends the wait. Alerts come long before any refusal.

The gaps that can be filled are: from the relays, from another node's store, and from a segment's own records if only [its index](bug-109-what-no-node-keeps.md#what-was-mended) is damaged. A [lost label](bug-162-a-lost-label.md) no longer stops history either.

## Test
`TestTransactionsAreTakenHoweverLongHistoryIsDown`, which is expected to fail.

## Review
A second developer agrees that finite disks leave only the choice between refusing new transactions and dropping the only copies of saved ones.
To have the relays seal segments themselves would need the store that is away, or else their own disks, which would only move the limit.
What could be wrong is a refusal that comes too early. A tester found one, which is [bug 233](bug-233-a-restarted-relay-counts-all-as-unsealed.md).

The marked test was run again after [history began to wait for settlements](bug-108-history-keeps-what-it-sealed.md#the-second-fix-no-block-is-sealed-without-its-settlements). It ends in the refusal "the network takes no new transactions", and in nothing worse.

The gap was weighed once more. Pruning could go on beyond it, for blocks that have just been read back. But a rule of expiry deletes objects long after they have been read, so that would turn a refusal into a loss that goes on.
