# Bug 519: a lane kept the old payer of a transaction that was offered again

## How it showed
A tester read it in the code, and a test of the lane then showed it. It has not been shown on real processes.

## Cause
A gateway that has been to another lane and back may offer a transaction again, under another key or sponsor. The lane gave its old job the new ticket, and kept the old payer. So it could report the old key's revocation as the new key's.

## Fix
The lane returns such an offer, as it does a rival's (`takeTwin`, in `lane/serial/job.go`).

## Test
`TestAnOfferWithAnotherPayerDoesNotTakeItsTwinOver` fails without the fix.

## Cost
That offer waits until the old job has ended.
