# Bug 115: a slow read made way for reads that waited for a group

## How it showed
A tester of the fix of [bug 98](bug-98-waiting-reads-shut-out-others.md) paused a group, and called one of its contracts 500 times a second, on real processes. From 11 s on, the same client's `eth_getLogs`, which needs half a second and not that group's hosts, was ended after 0.27 s in two tries of three.

## Cause
The read that made way was the youngest that had run for 250 ms. So any that was merely slow went before the thousands that were stuck.

## Fix
The read of middle age makes way. The oldest half still get their answers, and a young read lives until half its client's share of later ones are waiting too: some 2,000.

## Tests
`TestASlowReadOutlastsOlderOnesThatWait`, in `internal/gateway/jsonrpc`, on a fake clock. In the tester's script every search is now answered.

## Cost
A read that makes way has run for longer, so more work is lost with it. No format or message changed.

## Review
A tester who had not written the fix read it, and found nothing. If any of a client's reads has run for 250 ms, one still makes way, so bug 98 stays fixed. It was not run again on real processes.
