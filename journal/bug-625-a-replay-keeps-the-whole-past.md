# Bug 625: a replay of history needed disk for the whole past

Found by a model that tested the nodes that keep data, with real processes on small disks. A group lost both its disks, each three times as large as its host had ever needed. The hosts stopped for good at their floors, at position 220 of 228.

**Cause.** Pruning runs only beside an engine, and dates a position by when this host stored it. A replay has no engine, and stores years in hours. So an ordinary host kept every event and old value, as an archive host does.
The same held for a host that applied an archive host's results.

**Fix.** After each page the host prunes whatever is a retention older than that page, by block numbers (`internal/host/expiry.go`). So it holds what it held when those blocks were new. It syncs after each pruning, since files go only then.
History's pages are sealed. An archive host's results may not be, so those are pruned only as far as history's nodes say. An ordinary replica has only its retention to give, and nothing changes there.

| Option | Why not |
|---|---|
| Date results by the log's present block | It saves one more retention of disk, but needs a sequencer's answer |
| Let the usual pruning run without an engine | It would keep ten minutes of replay, which may be days of the log |
| Hold pruning while a replica copies this host, as the usual pruning does | The disk would fill at the replay's speed. That replica copies again, and succeeds once the replay has ended |

**Cost.** Up to one sync for each page. Its effect on the speed of a replay was not measured. The last retention that was replayed stays for a further retention, so allow for two.

**Test.** `TestAHostThatTakesInThePastKeepsOnlyItsRetention`: of a past of 19,200 KiB the store had 18,898 before, and at most 1,962 after.
