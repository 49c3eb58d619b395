# Bug 149: others wait until a group's stop has been noticed

**Narrowed, and open.** They keep committing, as P5 says, but not without a pause. For a group that waits for its disks or for code, that is now about 0.2 s and not a second: see [the fix](#the-fix-a-host-says-that-it-is-stalled).

## How it showed

The tester of the promises noted that docs/architecture.md lets transactions that do not touch a group be held up for about a second when it stops. It is still so, where they need the outcome of an entry that is heavy or creates code, and that the group leads.
The wait was about 0.1 s if the group fails its pings, a second if it answers only those, and two if all participants do. The same page once allowed 5 s when the group returned, and no longer does.
A wait at each link of a chain was [bug 158](bug-158-each-link-waits-for-a-suspected-lead.md), and is mended.

## Why some wait stays

Until a time-out has passed, a group that has stopped looks like one that is busy. The only way to wait for no time-out is to have others compute every such outcome as well, all the time.
That was not built: each heavy entry would then cost groups that have no part in it, so one overloaded group would slow all the others, which is what P5 is to prevent. A shorter time-out does the same under load.

## Tests

`TestNoOutcomeWaitsForALeadThatHasJustHung`, in `platform/peers`, shows what is left, and is expected to fail.

## Review
A second developer found the argument too wide. Where the entry has another participant, that one runs it anyway, so to ask it early would cost no group a run that it has no part in. That is the usual case, since a waiting transaction shares a key with the entry.

It was worked through, and not built. The other participant has the outcome by itself only if the entry is exact. Otherwise it asks the lead for the inputs, and waits for the same second. So a gateway that asked it early would pass the test, whose hosts need no inputs, and leave the bug.
Hosts would have to collect inputs without the lead after the shorter time too, and recompute those that only the lead's group has. They would do that whenever a lead is merely busy for so long, which adds work just when there is too much.
And the wait would be shorter, not gone. To have the gateway run the entry itself would end it for heavy ones, but waiting for hosts is what keeps those from outrunning them.

## The fix: a host says that it is stalled
A caller can't tell a group that has stopped from one that is busy, but its hosts mostly can. One that is cut off from the log said so already, after 0.15 s. One whose run waited for code, from a disk that hangs or a relay that is out of reach, said nothing.

A host now answers `Stall` at once, with the length of its oldest wait for a piece of code or a stored outcome. It gives 0 while it runs any entry (`host/engine/stalls.go`).
Whoever has waited 25 ms for an outcome or an input asks that, in one check for all its waits (`peers/stall.go`). If a host has waited for 0.1 s, the next replica is asked. If all that answer have, the group is passed over just as if it were suspected.
Gateways, lanes and hosts all do so, which meets the review's point about inputs. A busy host is never stalled, so an overloaded group's work does not spread. Only who is asked changes: the outcome is the same computation from the log.

`TestNoOutcomeWaitsUntilAStalledLeadIsOverdue`, in `platform/peers`, and `TestNoInputWaitsUntilAStalledGroupIsOverdue`, in `internal/host`, fail if callers do not heed the answer. Three more, beside them, are about when it is given and believed.

On real processes, as in [bug 37](bug-37-a-group-whose-disks-hang.md), reads from all of group 1's disks hung while they lacked a contract's code in memory. Heavy calls of it, which group 1 led, also counted on a contract of group 2. Plain calls of that counter went on beside them. Each figure is one run.

| Heavy calls | The first one's receipt, before | With the fix | The slowest plain call, before | With the fix |
|---|---|---|---|---|
| 1 | 1.15 s | 0.20 s | 33 ms | 23 ms |
| 2 | 1.11 s | 0.18 s | 49 ms | 26 ms |
| 4 | 1.12 s | 0.18 s | 684 ms | 31 ms |

In two earlier runs with the fix the receipt took 0.32 and 0.17 s. Before the fix it took 0.14 s with group 1 paused, and 0.34 s with it cut off from the log. The fix does not bear on those.

**Cost.** One new method, which an older host does not serve: it is then waited for as before. While its outcomes from a group take over 25 ms, a node sends one of that group's hosts up to 40 small requests a second.
If every replica waits 0.1 s for code from a slow relay, others are asked, and may compute those outcomes again.

**What is left.** No stop is noticed in no time. And the second remains for hosts that stop without knowing it. By reading, that is so once a disk's writes have hung for so long that outcomes or entries fill the host's memory.
To call that a stall was considered and left out: a disk that is merely slow under a flood of events looks the same, and other groups would be given that flood.

**Review of the fix.** A reviewer found no fault by reading. A finding that a group is stalled lapses after 0.2 s and has to be made again, so a group that works is not passed over for good. It changes only who is asked.
The two tests above fail without the fix. With the race detector, the new tests of `platform/peers` passed ten times and those of `internal/host` five times, and all passed 30 times without it. The case on real processes was not run again.
