# Bug 205: `weft verify` believed a damaged cluster file, and blamed healthy hosts

## How it showed
A tester of the fix of [bug 188](bug-188-a-backup-with-damaged-settings.md) ran `weft verify` on a healthy network of real processes, with a copy of the cluster file that had another chain id, number of groups or genesis.
It reported 56, 172 and 2 mismatches, and named hosts. An operator is told to empty the disk of a host that it names.

## Cause
The replay goes by those settings, and the tool did not compare them with the nodes'.

## Fix
It states them when it connects, as `weft backup` does. If they differ, nobody answers it, and after 30 s it fails and says why.

## Test
`TestVerifyBlamesItsOwnClusterFileAndNoHost`, in `lab/cases/hosts`, has real processes.

## Cost
None. A host with other settings than the rest does not answer it, but such a host has not started its role either.

## Review
A tester ran `weft verify` on real processes after a host had been added, another removed, a group added and a contract moved to it. It passed with `--dir`, with the present cluster file and with the one from before those changes.
With a host down, it named that host as unchecked and found no mismatch. The test fails without the fix. Two releases together were not tried.
