# Bug 231: keys were not synced, so a loss of power could empty them

## How it showed
A tester of the operator's tools cut the power of an ext4 disk ten seconds after `weft init` had succeeded. Every file in `certs` was empty, the authority's key too, so that no command worked any more on the running network.
After `weft node add` it was the new node's pair, and `weft certs` took that for whole.

## Cause
The certificates, the machines' folders and the founding tokens were written without a sync, and the cluster file without one of its folder. And any file with a certificate's name counted as one.

## Fix
All of those are written through package `durable`: to a draft, which is synced and renamed, and then the folder is synced. So is each new folder's parent. A key is durable before its certificate has a name.
Two deletions that must not be undone are synced as well: a sequencer's of its founding token, and that of the mark of an unfinished recovery, which would let a second run delete the new keys.

An empty certificate is made again, unless it is the authority's.

## Tests
`TestAllThatInitWritesOutlastsALossOfPower`, in `lab/cases/operator`, follows the command's system calls, and is skipped without `strace`. `TestAnEmptyCertificateIsMadeAgainButNeverTheAuthoritys` is in `platform/certs`.
Both fail without the fix. The tester's script was run again. The two deletions have no test.

## Cost
`weft init` makes about ten syncs for each node. With 1,200 nodes it took 6 s on a busy machine, and `weft certs` 1 s.

## Review
A tester ran the script again, which cuts the power of an ext4 disk after `weft init` and after `weft node add`: no file was empty. With a host's and the operator's certificates emptied, `weft certs` made both again, and both worked.
The test in `platform/certs` fails without the fix. The order of the syncs and the two deletions were only read.
