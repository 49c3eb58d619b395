# Bug 571: an expired call was missing from its recipient's list

**Fixed.** It was found on real processes. No release had deadlines.

## How it showed
In the scenario `deadlines`, with seed 91001 at a quarter of its load, `weft_getTransactionsByAddress` left out three expired calls of a contract (H11). It shows only if the explorer happens to ask for that page.

## Cause
History finds an address's transactions by their claims. An expired entry claims no key of its recipient, so that it need not wait for that group.

## Fix
For an expired entry, history reads the recipient from the signed bytes. Other entries pay one test of a flag.

## Test
`TestAnExpiredCallIsAmongItsRecipientsTransactions`, in `internal/history/segment`.
