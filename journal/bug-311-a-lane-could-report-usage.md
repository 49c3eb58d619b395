# Bug 311: a lane's certificate could report usage, or move a filter's cursor

## How it showed
The tester who reviewed [bug 301](bug-301-nodes-could-begin-moves-and-change-teams.md) read it in the code. A developer then sent both in a `Submit` with a lane's certificate, and both were applied.
No lane's own code does that, and nodes may not lie, so no client can have met it. But promise X1 says that nodes get in by role, and the methods for these two admit only gateways.

## Cause
That of bug 301. `SubmitRequest` is also the form in which the log holds reports and cursors, and `Submit` denied only the operator's two kinds.

## Fix
`Submit` denies all four kinds that have methods of their own. Gateways have always used those. `SubmitRequest` has no other such field.

## Tests
`TestASubmissionCarriesNoReportOrCursor` fails without the fix.

## Cost
None. A lane is still trusted with the payers and the growth in its submissions and settlements, as it is with their signatures.

## Still open
The log takes a gateway's word for a transaction's sender, so whoever breaks into one can send as anybody. Sequencers would have to check each signature, which was not tried. `TestAGatewayCannotSendAsAnybody` is expected to fail.
