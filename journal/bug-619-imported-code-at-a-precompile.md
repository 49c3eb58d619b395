# Bug 619: imported code at a precompile's address was hidden, without a word

**Fixed for new networks.** A model that tried other systems' bug reports on Weft found it on real processes.

## How it showed
A genesis had a contract at 0x100, which was an ordinary address before Osaka. The import counted it, and `eth_getCode` gave its code. But `EXTCODESIZE` and `EXTCODEHASH` gave 0, where go-ethereum gives the code's. A genesis in the cluster file did the same.

## Cause
A run takes a precompile to have no code, so that no call of `ecrecover` needs a word from that address's group. Nothing checked that the genesis agrees.

## Options
| Option | |
|---|---|
| Read the code there, under new rules | Each call looks at its target's code for a delegation, so every user of a precompile would claim a key of one group, and wait for it. To read it only in the three `EXTCODE` opcodes needs a rule in the interpreter's adapter and in the compiled traces, for code that can never run |
| Refuse the import | A dump's root is checked, so the operator could not take the account out. Such a chain could not be imported at all |
| **Leave the code and storage out, and name the address** | Chosen, as for system contracts. Clients and contracts then see the same account |

The cluster file's own checks can't refuse such a genesis, since a network that has run must keep its own. So a sequencer refuses to found a new log on it.

A network that has begun with such code is as it was: its results can't change, and `eth_getCode` gives code that contracts do not see.

## Tests
`TestAContractAtAPrecompileIsNamedAndKeepsOnlyItsBalance`, in `internal/ops/importer`, and `TestNoLogIsFoundedOnAGenesisWithCodeAtAPrecompile`, in `internal/ops/roles`. Both fail if the checks are taken out.
