# Bug 639: a deadline was ignored while a dry run waited for a group

**Fixed.** It broke S11. A model that tested a transaction's path found it on real processes, in 4 runs of 4.

## How it showed
A payment seemed to lack its funds just after its sender's group had stopped. With a deadline of 2 s it had no answer for 20 s, and then "unknown".

## Cause
Only a dry run may confirm such a refusal, and that waits for a group for up to 30 s. The pool's look at each job, once a second, woke a late one only if it was idle.
The waits for witnesses, for the check of signers, for a block and for code on its way to the log were passed over too.

## Fix
The look now wakes every late job that no core, lane or log has (`mayExpireNow`). Two waits are left alone, since they already seek the job's answer: the question to the log before a refusal, and the search for an original.
To wake those as well is simpler, but a question that takes over a second would then be begun again for ever.

A cheaper rival that avoids the group used to wait for that dry run too, against P5. It now goes ahead once the dry run has taken 0.2 s and a group is suspected.

A job whose signature has yet to be checked still waits for a core first: its refusal needs its sender.

## Cost
None.

## Tests
In `gateway/txpool`, `TestATransactionThatIsNotSavedByItsDeadlineIsRefused` has a new case, and `TestARivalWhoseDryRunWaitsForAGroupHoldsNothingUp` is new.
