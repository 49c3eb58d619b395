# Bug 406: a transaction that had run was refused after a change of a setting

**Fixed.** A tester of the operator's work found it.

## How it showed
A transaction without a chain ID ran. `allowUnprotectedTxs` was turned off, and the same bytes got a final refusal. A client whose first answer was lost in that restart would believe that it never ran.

## Cause
The gateway treated such bytes like those that can never run, and so did not ask the log. But the setting can change, and differ between gateways.

## Fix
The pool refuses them, through `refuse`, so a duplicate gets its original's answer. No other setting leads to a final refusal before the log is asked.
The refusal now costs a signature's check and a round trip, and needs a leader.

`TestATransactionThatRanWithoutAChainIDIsNeverRefused` fails without the fix.
