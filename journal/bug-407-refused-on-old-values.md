# Bug 407: a call that could deploy nothing was refused for deploying

## How it showed
A tester of the core called a busy factory without a key, just after a team's call had made the account. Each of 20 calls was refused with "may not deploy contracts", and the same bytes ran when sent again.

## Cause
The quota judged the run that was made for an offer to the lane. That run may have old values, since the lane runs it again.

## Fix
A quota says whether its refusal follows from what the run did (`Refusal.OfRun`). The pool gives such a refusal only if a dry run at the log's end earns it too: see [bug 180](bug-180-a-payment-overtakes-its-funds.md).

## Test
`TestACallIsNotRefusedForDeployingWhatExistsAlready`, in `gateway/txpool`, fails without the fix.

## Cost
A true refusal of this kind takes three more round trips and one more run. One that any run would get, as for a direct deployment, is as quick as before.
