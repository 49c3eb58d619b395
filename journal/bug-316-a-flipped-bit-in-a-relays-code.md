# Bug 316: one flipped bit in a relay's archive made its node panic at every start

## How it showed
A tester stopped a lone sequencer, flipped one bit in a piece of code in a blob file of its relay, and started it. About 70 s into the run it panicked with "unknown metadata type", and then within a second of every start. Nothing needed that code.

## Cause
Pebble keeps large values in blob files. Code outlives its era, and shared those files with entries, so the archive had Pebble rewrite a file once most of it had been pruned.
Pebble 2.1.7 panics if a read fails during such a rewrite, and picks the same file after a restart.

A second fault lay behind it. A compaction whose keys point into over 100 blob files merges those files. With one that can't be read it failed for ever, and what had been pruned stayed on the disk.

## Fix
All is in `separateValues`, in `relay/logstore`.

- **No blob file is rewritten.** None needs it: code and placements, which stay, get files of their own, and any other file goes when its eras have been pruned.
- **Once a compaction has met damage, compactions merge no blob files**, and so read none, until the archive is opened again.

The only other user of Pebble is `host/store`. It [already](store.md) rewrote nothing, and merges only beyond a million files.

## Tests
`TestDamagedCodeNeitherEndsTheProcessNorFillsTheDisk` gives a piece of code a flipped bit, a damaged footer, a missing file or a bad sector, and then writes, prunes and flushes 300 times on a fake clock.
The archive must not keep growing, and all other code must be read. Without the fix it panics. With the first part alone the archive grew from 0.5 to 2.0 MB, and with both it stays at 0.5.
The tester's case on real processes had no crash in two runs of 135 s. In the one that was measured the damaged archive stayed between 1.1 and 2.3 MB.

## Cost
A flush writes up to one more table and one more blob file. Speed was not measured.
In an archive that was written before the fix, a file that holds both code and pruned entries stays until a compaction merges the code's files.
A damaged archive keeps a small file for each flush that had code, until it is replaced by another relay's.
A damaged *table*, which holds keys, can still make a compaction fail until then. That is as before.

## Review
A reviewer saw the test fail without the fix, and without its second part. It also passed with the code's file emptied, or replaced by one of another size.
On real processes, the tester's case crashed five times without the fix and never with it, and the folder that had crashed started and ran with it.

## Other failed writes
The tester also saw a host end with a nil pointer when a blob file's last write failed with `EFBIG`. That is what [bug 258](bug-258-pebble-on-a-full-disk.md) guards against only for a full disk. It is not changed.
To see whether it does more harm, each write, sync, creation and renaming of an archive's three openings and flushes was made to fail in turn, alone or with the next three, with `EIO`, `EDQUOT` and `EFBIG`.
Of 846 processes 258 panicked, 36 of them with that nil pointer. None took the error for damage, and every archive opened again with all that had been flushed, and gave the right answers.
That did not cover compactions, a host's store, a write that is done in part, or a loss of power after a failed sync.
