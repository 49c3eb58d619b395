# Bugs 617 and 618: a quota's refusal rested on a prediction

**Found** by a model that tested execution and teams, with an anonymous quota of 0 gas.

- **617.** After a gateway's restart a sponsored wallet was refused at every try (15 of 15). So was an operation that came just before the one that delegates.
- **618.** A user with a voucher for exactly ten payments sent twelve, and none ran.

**Cause.** A refusal that another run might escape goes through `confirmRefusal`: it waits for the earlier nonces, and is judged by a dry run with the log's delegations. Any other is given at once.
The meter told them apart by asking whether the transaction had a volunteer, and answered that from the prediction. In 617 the cache did not know that the sender had delegated, so the run made no calls.
In 618 later nonces held all of the voucher while they waited for the first.

**Fix.** The question now uses only the signed transaction and the sequencers' accounts. A team may volunteer if the transaction is to its own sender and any contract is sponsored, or if the sender has a voucher with gas that the log has not charged.
The same check also kept the slots that the prediction cleared, and now drops them.

Another way was to have the refusal look at the probe that it makes anyway, which does learn of the delegation. That mends the restart, but neither the early nonce nor the voucher.

**Cost.** Such a transaction has a dry run before it is refused, at its client's turn.

**Tests.** `go test ./internal/ops/teamadmin -run 'DoesNotKnowOfItsDelegation|ThoughTheyComeLast'`.
