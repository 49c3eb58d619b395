# Bug 556: there were two readers of a genesis

**Fixed.** It was found by giving the same files to Weft and to go-ethereum 1.17.10.

## How it showed
An import refused code over 24,576 bytes, a delegation with the nonce 0, `Alloc`, `Balance`, `""` for zero, and any extra field. In the cluster file, a delegation became a contract that could never send.
A gzip file got "invalid character", and the output of `geth snapshot dump` got advice that could not help.

## Fix
Package `alloc` reads an account for both. The importer names the usual wrong files by their first bytes.

| Input | Choice | Why |
|---|---|---|
| An extra field | An import passes over it, and names it. The cluster file still refuses it | go-ethereum loses a misspelt `storage` without a word. The cluster file promises that no part of it is ignored, and nothing prints when a node reads it |
| Something that is given twice | Refused | go-ethereum takes the last, or either if the two are spelt differently |
| `_code` | Extra in an import, and `code` in the cluster file | go-ethereum ignores it, and release 3 took it |
| Large code | Up to 4 MiB in an import | That is what a move can carry |
| A delegation in the cluster file | One if the file has `genesisDelegates`, which `weft init` writes | Releases 1 to 3 took that code for a contract's, and their logs must replay as they ran. Going by the log's rules would not do: hosts load the genesis before they have read the log |

The setting counts for the genesis's hash only if the genesis has such code, so no other network's hash changes, and none that has run can be given the other meaning.

## Tests
`TestAGenesisHasTheRootThatGoEthereumGivesIt`, `TestAWrongFileIsNamed` and `TestADelegationAndLargeCodeWorkInBothKindsOfGenesis`, in `internal/ops/importer`.
`TestAnEarlierReleasesGenesisKeepsItsHashAndItsState`, in `internal/model/cluster`, has the hash that release 3's own reader gave.
