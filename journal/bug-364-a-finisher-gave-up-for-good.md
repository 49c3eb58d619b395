# Bug 364: a finisher gave up on a settlement for good

[Borrowing](bug-373-finishers-borrow-entries.md) has since replaced the requests to hosts that this page describes.

At 400 groups, with 70,000 tx/s of `steady` offered, the rate fell to about 10 tx/s and stayed there. This page has the finisher's link in that collapse.

Overloaded gateways were late with some settlements. After about 60 ms the lane's finisher left each waiting entry to its hosts, 127 in all, and stopped asking the leader.
The hosts were slow too, and grew slower as gateways adopted the lane's backlog. So 19,000 entries waited behind those few, whose inputs had probably long been in the log. The first release had the same rule.

- **Hosts are now a hedge.** The leader is still asked, and the first answer counts. At most 16 such requests are open.
- **A node that is alive gets 500 ms more.** The leader says whether the writer's node has been heard in this block or the last, and a finisher with open entries speaks every 50 ms. If that node has said that it waits for hosts itself, it gets only the 100 ms that it had.
  The price: a dead gateway was taken for dead after 100 to 200 ms, where it had been 45 to 60. It is [now 55 to 95](the-merges-tests.md#three-were-weaker).
- **A chain that hosts have on disk is asked for 64 links at a time.** An outcome from a disk has no outputs, so the next link needs its hosts too, and that took a round trip for each. We found this by reading.

The leader forgets an entry after 2.5 s. A settlement that comes later than that still does not help.

`TestALateSettlementEndsAChainWhoseHostsDoNotAnswer` and the three tests after it, in `attempt/finish`, pin these. `TestHostsAreAskedIfAWriterIsNeverSettled` pinned the old wait, and now allows 250 ms in place of 100.
