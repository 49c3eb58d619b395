# Bug 69: a team became the sponsor of another team's contract

## How it showed

A team kept sending the bytes of another's old deployment. When the leader froze, it was recorded as the deployer, and could sponsor the contract.

## Cause

After an unanswered submission the pool took it that it might have placed the transaction, and passed the whole outcome of the original, however old, to the client's account.

## Fix

A job knows who its author is (`txpool/bill.go`). Only if the log or the lane has said that its own attempt got the position does the account get the created contracts, and credit for cleared state.
In doubt, a transaction that was in the log before the job arrived is free. A later one is charged for its gas and for what it added, and earns nothing.

## Tests

`TestOnlyItsOwnAttemptMakesAClientADeployer` in `internal/gateway/txpool`, and the reproducer in `lab/cases/clients`.

## Cost

A deployer whose own attempt was placed but never confirmed to its gateway, as when a lane dies with it, needs the operator to become the sponsor. A submission that is repeated while its attempt is unsettled is still recognised by its tag.

## Review

A tester who had not written the fix read each place that names a job the author. The log's answer to a copy is a duplicate, and the lane returns another gateway's copy of a job that it has, so neither counts.
What is left is documented: of two clients that send the same new bytes, the one whose attempt the log takes is the deployer. The reproducer was run again, and had changed only by its mark. Nothing was found.
