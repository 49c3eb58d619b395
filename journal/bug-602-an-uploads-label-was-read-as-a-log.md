# Bug 602: `--upload` to history's own store stopped history, and every restore

**Fixed.** Two models found it independently on real processes: one that tested backups, and one that tried other systems' bugs.

## How it showed
After `weft backup --upload` to the address of history's bucket, each history node said *it holds the history of another network*, and sealed no more. `weft recover` then ended the log, and `weft restore` failed.

## Cause
The uploads' label is `network/backup-SERIES`. History read each name there with `fmt.Sscanf` and `%x`, which stops at the first letter that is no digit. So it saw log 0xbac, whose label no recovery could delete.

## Options
| Option | |
|---|---|
| **Accept a name only if writing its numbers gives that name again** | Taken, as `naming.Scan`. It alone mends the stores that were harmed |
| **Refuse the first uploads to a store that has history's label** | Taken too, since version 4 still misreads the label, during an upgrade or after going back. It goes by the label, so another spelling of the address makes no difference |
| Refuse every such store | A backup that version 4 began there would stop at its next recovery, which begins a new series |
| Move the label to another directory | Hosts of version 4 upload only where they find it under `network/` |

## The same mistake elsewhere
Marks of the genesis and of writers, unsealed batches, vows, a backup's folders, Raft's segments and a relay's journal were read as loosely. So were layers, where a sweep would have deleted any object whose name began with a number and a dash. All now use `naming.Scan`.
A stray name beside a label, such as `desktop.ini`, which was log 0xde, is passed over. Without a label it is an error that names it.

## Tests
`TestUploadsToHistorysOwnStoreDoNoHarm` and `TestOnlyALogsExactNameIsALabel`. The fix costs one more listing when `--upload` changes.
