# Bug 329: a restart of the only gateway lost its filters

## The problem
A filter's cursor was in the log, but its query was in the memory of up to three gateways, its *keepers*. If all of those stopped, polls got "filter not found". viem then installs a new filter, and misses the events in between without an error.
The copies had also caused bugs 24, 90, 151, 212, 220 and 222, each of which added a rule for handing them over.

## Options
None but the last was built.

| Option | Verdict |
|---|---|
| Keep the copies on gateways' disks | A gateway would store something, and a replaced one would still lose it |
| Put the query in the filter's ID | alloy reads an ID as a number of 256 bits |
| The query in the log, and a bare compare-and-swap of the cursor | It moves the cursor before the reply is written, so a gateway that dies then skips events |
| **The query in the log, with the lease and its inquiry** | Chosen. Installing was a record already, and each poll already read the cursor from the leader |

The keepers, their hashing, their restoring at a start and their handover in `weft node remove` are gone.

**Room.** The sequencers give each client its share of a number of filters, and of 32 MiB of queries: 256 bytes for a filter, and 32 for each address or topic. The number is `limits.filters` for every three gateways, which is what three copies allowed.
As before, a filter that has been unused for five minutes goes only if its room is needed.

**Each poll reads the query from the leader.** A cache at the gateways would need a bound of its own, to save a few hundred bytes in a call that is made anyway. Large queries are charged by their bytes instead.

**Gateways still hear of written replies.** The keepers had a second job: if a gateway wrote a reply and died while the log had no leader, one of them might know of the write ([bug 219](bug-219-a-silent-keeper-knew-of-the-write.md)).
To drop that would have widened the time in which a death repeats events from a moment to a whole election. So a gateway tells all the others of each reply that it has written (`filters/news.go`).
An empty poll tells nobody. It used to make three reads and three notes at the keepers. The next poll at another gateway may search a few seconds' events again.

## A cursor for blocks without entries
Every block now has an opening log, so a position no longer says where a filter stands.

- **One ordered key of block, position and index** needs each block's first position wherever a page ends, and a lookup to turn it back into where a search begins.
- **Two numbers that grow separately** (`protocol.Watermark`) were chosen: the last block whose opening log is covered, and the last event of an entry. Each item is covered by exactly one of them, and two cursors are joined field by field.
  Two polls may name the same items with different watermarks. That does no harm, since the lease only asks whether an item is covered.

A range with a position at either end has no opening logs, so that paging by position stays exact.

A filter of `470fde3b` has no query in the log. The conversion drops its cursor, so it is "not found", as after that release's restart.

## What the tests found
`TestPollsWithLittleRoomGiveEachOpeningLogAndEventOnce` makes pages of a few dozen logs, and four polls at once. They failed with "response too large": a poll that another had overtaken began again, but kept the room of the page that it had dropped. It now gives that back.

`TestAFilterOutlivesTheRestartOfEveryNode` kills the only gateway, and then every sequencer and host too. The check of the promises no longer excuses a lost filter after any fault.

## Review
These are single runs on real processes, with three sequencers and two gateways on four cores of a busy machine. None found a fault.

| Tried | Result |
|---|---|
| Four filters with four pollers each, for a minute. Six times the leader was killed, and a gateway within the election. Twice all gateways and sequencers were | 14,363 polls, and 12 broken connections. Compared with `eth_getLogs` and the headers, none of 6,324 items was skipped or repeated |
| The same pollers with `replyBytes` at 64 KiB, from a backlog of 12 s with many empty blocks | None of 1,776 items was skipped or repeated |
| Filters of `470fde3b`, after the upgrade | "filter not found", and new filters work |
| One client takes every filter that it can | It gets 2,049, or 105 with 5,000 values each, which is 16 MiB. After the first, another client still got a filter |
| One client installs and uninstalls in a loop | 440 small filters a second took the leader from 0.13 to 0.54 of a core, and a send's median from 7 to 21 ms. Of the largest it gets 14 a second, which cost the leader 0.06 of a core more |
| It polls the largest filters | 63 polls a second, with about the same cost |

With those 16 MiB of queries, a sequencer had 170 to 200 MB of memory, against 100 MB before. A snapshot's size was not measured; `queryRoomBytes` bounds it.
The tests fail if a gateway tells nobody of its write, or if a snapshot forgets the clients' shares. The deleted tests pinned only the keepers and their handover.
