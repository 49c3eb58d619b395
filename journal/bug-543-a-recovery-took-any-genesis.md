# Bug 543: a recovery from a store of history alone took any genesis, chain ID or number of groups

**Fixed.** A tester found it on real processes, before any release had it.

## What happened
Only a store of history was given to `weft recover`, with an edited cluster file. Each time the command logged a warning, and printed "Recovered up to position 4172".

| Edit | Then |
|---|---|
| The balance of an account that no transaction had touched | It had 5 wei in place of 10,000 ether. `weft verify` found **no** mismatch |
| The balance of a sender | Clients saw nothing, and `weft verify` found 8,462 mismatches |
| The chain ID | Every lost transaction was refused when it was sent again |
| The number of groups | Lost transactions that were sent again lacked their logs |

The manual said that nothing could confirm the genesis. That was a guess with a note beside it.

## Fix
**History nodes mark their store with the genesis's hash,** as an empty object in `genesis/` (`history/label.go`). A recovery that has no backup and no node's label refuses another hash. If no store has the mark, as with an earlier release's, it asks for `--same-genesis`.

| Option | |
|---|---|
| Compare the entries' inputs with the genesis | It misses every account that was never touched, which is the worst case |
| Put the hash into the label's name | Earlier releases parse those names, and a node can go back during an upgrade |
| Always ask | One more flag in the commonest recovery from a bucket, which operators would learn to give blindly |
| A mark of its own | **Chosen.** It costs one listing for each start of a node |

A backup's copy of history gets no mark, since the file `network` has the same hash. If that and its spare are lost, and no node's folder is left, the recovery asks.

## Tests
`TestARecoveryFromAStoreAloneTakesNoOtherGenesis` and `TestAStoreThatIsInUseGetsTheMarkOfItsGenesis`.
