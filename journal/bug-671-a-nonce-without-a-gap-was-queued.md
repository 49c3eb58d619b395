# Bug 671: `txpool_content` called a transaction queued though no nonce was missing

**Fixed.** A model that tested the clients' interfaces noted it.

While a sender's first transaction waited for a group, its next ones were listed as `queued`. In go-ethereum that word means a gap, so a tool would look for a missing nonce, and find none.
The list gave the pool's own state, in which a job waits for its nonce until the one before is saved. It now calls a transaction `pending` if the one before it is. That costs a sort of the client's list, outside the pool's loops.

A nonce that waits at another gateway still counts as missing, as one at another node does in go-ethereum.

`TestOnlyATransactionBehindAGapIsQueued`, in `internal/ops/roles`, failed before.
