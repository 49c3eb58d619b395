# Bug 540: the systemd unit forbade writes that nodes need

**Fixed.** A review of what the code assumes of outside things found the first case.

## How it showed
The unit has `ProtectSystem=strict`, and opens `/etc/weft/founding` only if that exists. The files of an added sequencer's machine lacked the folder, and the sequencer could not make it. So its note, which guards against a second log, was silently missing.

## Every path that a node writes
One node of each of the six roles ran under `strace`, from its founding until it was stopped. A search of the code for writes outside the node's folder found the same.

| Path | Who | Under the old unit |
|---|---|---|
| The node's folder | all | Writable, by `StateDirectory` |
| `/dev/shm/weft-memo-…` | nodes that keep data | Writable: `strict` leaves `/dev` alone |
| `founding`, beside the cluster file | sequencers | Only where `weft init` had put a token, and until the operator's copy lost the folder with its tokens |
| A `--history-store` that is a folder | history | **Never.** Under `/home` it was hidden, and under `/tmp` it would have been private to the unit, and deleted at its stop |

## Fix
Every machine's files have `founding`, with a short README in it, since some ways of copying drop an empty folder. A step in the unit that makes it as root was the other choice, but root would then follow links in a folder that the nodes' user owns.

Each history node has a unit of its own, which binds the store's folder and waits for its mount. A line in the common unit would stop the machine's other nodes when that mount is missing, and the manual's `cp` does not copy a folder of drop-ins. `ProtectHome` is now `tmpfs`, under which a bound folder stays visible.

## Tests
`TestAnAddedSequencerGetsTheFolderThatItsUnitLetsItWrite` and `TestOnlyHistorysUnitMayWriteItsStore` read the files. `systemd-analyze verify` (252) misses only the uninstalled binary. **No real systemd ran the units:** what each setting allows is from knowledge of systemd.
