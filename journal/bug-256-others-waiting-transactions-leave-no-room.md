# Bug 256: others' transactions that wait for a group left a client no room

It is the rest of [bug 213](bug-213-a-copy-is-shed-while-its-original-is-at-the-lane.md). No answer was wrong, and nothing was lost.

## How it showed
A tester of that fix found it on real processes, with the default limits. One group was down, and 14 addresses in turn sent calls of 128 KB for it, until each was refused.
Another address then sent eight heavy calls that needed only a healthy group, twice. Nine of the 16 were refused with "the gateway is overloaded", which breaks P5.
All eight committed when nothing waited, when only one address had filled its share, and once the group was back.

## Cause
Each client may take half of the room that is left, so a dozen in turn leave none. Saved transactions stay even beyond that.
A job that was slow for a second got spare room only if its *own* client had transactions that waited for a group.

## Fix
The pool counts those of all clients together. A job that does not wait for a group gets spare room if it would have had ordinary room without them (`maySpare`). The spare room is as large as before, and shared in the same way.

The tester's case was run again, and all 16 committed.

## Test
`TestNorIsAnotherClientsTransactionShedForWhatWaitsForAGroup`, in `gateway/txpool`, fails without the fix.

## Cost
During an outage the spare room is in use more often, so a gateway may hold more, within the same bound. No format or protocol changes.
Many addresses can still fill the spare room too, but only by an overload of their own ([known issue 157](../docs/known-issues.md)).

## Review
Another tester ran the first case twice on real processes. All of the newcomer's heavy calls committed, as did those of the first and the last address that had filled the room. The test fails without the fix.
The counting of what waits for a group was only read. Nobody tried to fill the spare room.

## The second fix: the spare room is shared anew
A dozen addresses in turn could fill the spare room too, since a job kept its place there for as long as it was slow. Now a job that can be refused must be within its client's share at each look, once a second. So those who came first give room back, and some stays free.
`TestAFewAddressesLeaveANewcomerSomeSpareRoom` has lost its mark. It was not tried on real processes. Each address still gets a share of its own, which is [bug 157](bug-157-many-addresses.md).

**Cost.** A job that was spared at first may be refused a second later.
