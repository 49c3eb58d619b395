# Bug 148: "delayed" can mean refused

**Open. No fix is possible in finite memory.**

## How it showed

The tester of the promises noted that P5 lets a transaction which touches a group that is down be delayed, and that docs/promises.md also lets it be refused, once too many wait. It is still so.

## Why no fix can work

An outage may last for any time, and clients may go on sending. Whatever keeps their transactions, in memory or on a disk, fills up. The next one must then be turned away, or else the gateway takes nothing more,
and that would stop the transactions which do not touch the group. To answer "unknown" in place of a refusal would only tell the client less.

The refusal is true, so P4 holds, and it says to try again. One that is saved is never refused. `limits.waiting` sets the room.

## Tests

`TestWhatNeedsAGroupThatIsDownIsOnlyDelayed`, in `gateway/txpool`, shows it, and is expected to fail.

## Review
A second developer attacked the argument, and it holds. To stop reading a client's connection in place of refusing only moves the queue to the client, and holds up its other calls. A queue on disk is larger, and no less finite.

Two things near it could be mended, and were. What waits for a group no longer has the same client's [other transactions refused](bug-213-a-copy-is-shed-while-its-original-is-at-the-lane.md#fix) when they are slow, nor [everybody's](bug-196-one-client-fills-the-log.md) when it fills the log.
