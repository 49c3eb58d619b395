# Bug 555: an imported network answered for the old chain

**Fixed.** It was found by trying other chains' bug reports on real processes. No release had it.

## How it showed
- A dump of a chain under Prague has EIP-2935's contract and its ring of 8,191 hashes. Asked for block 1,200,028, it gave the old chain's hash of block 1,191,837.
- `eth_getLogs` and `trace_filter` from block 0 succeeded, without the old chain's logs. Block 0 had the imported balances.
- By reading: the dumped block was served as empty, and an address's list of transactions said that it was whole.

## Cause
The import kept every account, also those that only the old chain's blocks kept true. And block 0 and the dumped block both stood for "the genesis", so a range between them had two good ends.

## Fix
The importer checks the roots over everything, and then keeps only the balances of Ethereum's system contracts. `Chain.CheckOwn` refuses every block before the first, and each way to a block or a state passes it.

| Question | Choice | The other option |
|---|---|---|
| Block 0 and the dumped block | Errors | Some indexers read block 0's hash as the chain's name, and the first block's parent. Those must now be told to begin later. But both blocks had a made-up hash and time, and the dumped one lacked its transactions |
| The state at the dumped block | An error; position 0 has it | Its values are true, but a call there saw the time 0 |
| A filter or subscription from block 0 | Allowed, unless it also ends in the old chain | go-ethereum's client subscribes from block 0 by default, and gets only new logs. `eth_getFilterLogs` is refused |
| An address's list | Its last page has a next one, which is an error | An error at once would hide the transactions that there are. This is how a list ends at dropped history too |
| `latest` in the first 100 ms | Waits for the first block's end | It was the dumped block |

A cluster file that lists a system contract keeps it, as earlier releases did.

## The dumped block's hash
The first fix left one made-up answer. The first block's parent was the hash of an empty header with the dumped block's number, and `BLOCKHASH` gave that for 256 blocks.
A contract that had committed to the dumped block got a value that looked true, and that anybody could have worked out beforehand.

| Option | |
|---|---|
| Have `BLOCKHASH` give zero, and keep the parent | The opcode and the header would disagree |
| Take the true hash from the operator | No dump has it, so nothing could check it. The 255 blocks before it would still be unknown |
| **The parent is zero** | `BLOCKHASH` follows from it, and contracts already take zero for a block that is out of reach |

## Tests
`TestNoMethodAnswersForTheOldChain`, `TestNoHashIsMadeUpForABlockOfTheOldChain` and `TestSystemContractsCountForTheRootAndKeepOnlyTheirBalances`, in `internal/ops/importer`.
