# Bug 405: a kept call lost its trace with a dropped deployment

## How it showed
A tester of backups sent a deployment and a call to it together, and dropped history between the two. The call's trace, and its block's, timed out. History could not run that entry for a restored host either.

## Cause
Code enters the log only with a witness. This call took it from the deployment's result, so only the dropped block had it. Gateways and history then asked the relays, which never had it.

## Fix
- A block is sealed with the code that its entries take from earlier ones. So a new segment needs no earlier one.
- For segments that exist, gateways and history also ask the contract's hosts, which keep code for ever (`Network.OldCode`).

## Tests
`TestABlockKeepsTheCodeThatItTakesFromAnEarlierOne` and `TestCodeOfADroppedDeploymentComesFromItsHosts` fail without the fix. The tester's case passes.

## Cost
Such code is stored twice if a segment ends between the two entries. With a segment of an earlier release, the trace waits while the contract's group is down.
