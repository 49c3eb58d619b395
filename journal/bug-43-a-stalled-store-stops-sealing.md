# Bug 43: one stalled reply of the store stopped all sealing

## How it showed
One listing of the bucket stalled after its headers, or the first node's folder hung. That node went on saying that it was able to write, and ready. Nothing was ever sealed again, and `weft status` passed.

## Cause
Some calls on the store had no deadline, and a folder heeds none. "Able" was a flag that only the node's loop could lower, and the loop was waiting too.

## Fix
- Every call on a history node's store ends (`objects.WithDeadlines`). One that hangs in the kernel is left behind. A bucket's listing fails after 15 s without a page, and an upload after two minutes without progress.
- "Able" expires after 8 s unless the loop renews it. It also needs a confirmed store and, of the writer, a block within the last 20 s. The next node then writes beside it, which is safe.
- The store is checked apart from the loop, so `/readyz` says that it does not answer. No node copies from one whose store is not confirmed.

## Tests
`TestHistoryOutlastsOneStalledReplyOfItsBucket`, `TestAnotherNodeWritesWhileTheFirstOnesStoreHangs`.

## Cost
A goroutine and a timer for each call on the store. A whole listing that takes over 8 s, as of a very large bucket, lets the next node write meanwhile. Not measured.

## Review
A reviewer had a bucket never answer two uploads, while it answered everything else. Sealing and pruning went on by themselves after 64 s, which is one upload's time-out. Two reads that were never answered cost no noticeable time.
