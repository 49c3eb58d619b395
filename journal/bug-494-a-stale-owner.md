# Bug 494: a team was refused for who had owned its slots earlier

## How it showed
A tester of quotas sent three nonces together, for a team at its quota of state: clear 30 slots of another team, fill them, and move them. The third was refused, and so were the same bytes 3 s later.

## Cause
The hosts were asked whose slots it cleared before the earlier nonces had run. Their answer was kept for a minute, by the transaction's hash.

## Fix
An answer holds for 2 s from its first use (`quota/owners.go`). A transaction whose payer has just cleared state waits for 6 s before it is refused, so it is judged by a new answer.
To ask anew for the very dry run that decides was not built: the job begins again after each wait for the hosts, and would never get that far.

## Test
`TestATransactionIsNotRefusedForWhoOwnedASlotEarlier`, in `gateway/quota`, fails without the fix.

## Cost
A transaction that waits asks the hosts every 2 s.
