# Bug 308: a failed deployment had its code as its `revertReason`

## How it showed
A tester deployed with too little gas to store the code, with over 24 KiB of code, and with code that begins with 0xef. Nothing reverted, but each receipt had the whole code as its reason. `eth_simulateV1` had it as `returnData`.

## Cause
go-ethereum returns the code beside those three errors. An outcome keeps the output of any failure, and does not say which error it was.

## Fix
All three use all the gas. So a receipt gives no reason for a deployment whose `gasUsed` is its limit (`mayHaveReverted`, in `ethapi/receipt.go`). That mends old receipts too. A simulation knows its error, and gives data only for a revert.

## What is left
A deployment that truly reverts with exactly its last gas, or whose limit is exactly the floor for its calldata, now loses its reason. That is far rarer, and a trace still has it.
To tell them apart, the outcome would have to drop that output. It is in the digest and the settlement's checksum, so that needs a new version of the rules, and old outcomes would stay as they are. That was not tried.

## Tests
In `internal/gateway`, `TestADeploymentThatCannotStoreItsCodeHasNoRevertReason` fails without the fix. `TestADeploymentThatRevertsWithItsLastGasHasItsReason` is expected to fail.

## Cost
What is left, which the fix caused. No format or message changed.

## Review
A reviewer ran the tester's script again, which passes. Nine failed deployments then had the same receipts from the send, at two gateways, alone and in their blocks: at first, after the gateways had restarted, with all hosts down (but for one error), and from history.
A revert with one gas to spare has its reason. One with exactly its gas, or with exactly the floor, has none anywhere, and the trace of the first has it.

The reviewer saw no simple mend. Any output might be code that there was no gas to store. To run the deployment again takes its state, so a receipt would depend on which nodes answer. The fix stays, since the old bug gave wrong bytes in plain use.

## The remainder is mended, under rules 2

An outcome now keeps the output only if the error is a revert (`reasonOf`, in `evm/execute`), so a receipt can show whatever its outcome has. Entries of rules 1 run as before, since their settlements' checksums cover that code,
and `mayHaveReverted` still hides it in their receipts. The test that was expected to fail passes, and `TestOnlyRules1KeepTheCodeThatADeploymentCouldNotStore` holds both versions.

A reviewer read this, and saw the last test fail without the change.
