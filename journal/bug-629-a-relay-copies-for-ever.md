# Bug 629: a relay whose copy outlasted the retention copied for ever

Found by a model that tested the nodes that keep data, with real processes. With a retention of 4 s and a link of 300 kB/s, each copy took 11 s and succeeded. Then the relay was too far behind again. With the default retention it takes 15 GB at 200 Mbit/s.

**Cause.** The source pruned the batches that follow its snapshot while that was being copied. Hosts hold back, and relays did not.

**Fix.** A snapshot begins a *loan* (`internal/relay/loan.go`), during which the source prunes nothing. The loan lasts while a snapshot is offered or old batches are being read, and 10 s more. To end it with the snapshot would prune the backlog just as the receiver began on it.
Reading alone begins no loan, or any slow reader could hold up pruning.

**Cost and limits.** The source's archive grows by the log of the copy's duration. So a loan holds pruning up for an hour at most, and not at all on a disk within its reserve. A copy that outlasts those is still made again.
To renew the snapshot on the way, as hosts do, would lift that limit, but an archive's last segment grows under one name.

**Test.** `TestACopyThatOutlastsTheRetentionIsMadeOnce` made two copies before. Its first version passed without the fix: the receiver was fed the new batches, as a sequencer's relay is, and had them in memory.
