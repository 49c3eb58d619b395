# Bug 73: a transaction without a chain ID ran, and `weft init` took the dev network's ID

## How it showed

A stranger sent a legacy transaction that had been signed without EIP-155, and it moved its signer's funds. And a network from `weft init` had the ID 31337 by default, so whatever a developer signed for `weft dev` or anvil was valid there.

## Cause

The gateway applied only Ethereum's rules of consensus, which allow such transactions. The flag's default was the dev network's ID.

## Fix

A gateway refuses them with go-ethereum's words, unless the cluster file has `limits.allowUnprotectedTxs`. `weft dev` sets that, and `weft init` does with `--allow-unprotected-txs`. What is in the log runs as before.

`weft init` draws a random chain ID, and prints it. It takes 31337 only for `--chain-id 31337`, or for `--dev-accounts`, whose keys are public anyway, and then says what that means.

## Tests

`TestATransactionWithoutAChainIDIsRefused` in `internal/gateway/submit`, `TestADevNetworkTakesATransactionWithoutAChainID` in `internal/gateway`, `TestInitTakesTheDevChainIDOnlyIfToldTo` in `cmd/weft`, and the reproducer in `lab/cases/clients`.

## Cost

A factory that is deployed by a presigned transaction, and is not in the genesis, needs the operator's leave. The cluster file has a new setting.

## Review

A tester who had not written the fix sent a network from `weft init` an unprotected transaction by both methods, in batches over a WebSocket: as it was, with a type byte of 0, with a byte added, and wrapped in a string.
Each was refused, and so was one signed for the dev network's ID. The reproducer had changed only by its mark. Nothing was found.
