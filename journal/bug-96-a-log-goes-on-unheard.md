# Bug 96: a log that has gone back goes on while no node that knows better can be heard

**Open.** It is what the author of the fix of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md) had left.

## How it shows
Most sequencers come back with old disks, which is more than the promises cover, and every node that has seen the lost records is down or cut off. The log goes on, and gives those positions out again.
It stops when the first such node is heard. A host that was only paused can answer a read from its own branch in the moment before that.

## Why no fix is possible
The sequencers, and every node that they hear, are in just the state of a healthy network whose other nodes are down. To stop in one case is to stop in the other,
so the log could never start while any host, gateway or relay was missing. The paused host's last read is one more of the answers in that time that can't all agree.

The [memo](bug-49-a-majority-waits-for-a-dead-sequencer.md) could hold the commit index, and so notice disks that go back without a restart of the machine. That was rejected: it misses the usual case,
and would stop a dev network whose whole folder is put back on purpose.

## Test
`TestALogThatHasGoneBackStopsThoughNoWitnessIsHeard`, which is expected to fail.

## Review
A second developer attacked the argument, by reading, and it holds: where the machines have restarted too, nothing in reach differs from a healthy network.
- **Waiting for a witness,** such as a majority of the relays or one host of each group, only moves the case. The lost records may have been seen by one gateway alone. And the log could not start while a group is down, against P5.
- **The memo as a witness** is the one thing that would narrow it. It should hold the newest batch's proof, and not the commit index, so that the log stops and goes on again as it does for any other witness.
  That would notice disks that are put back while some sequencer's machine keeps running and every other witness is away. But it can't tell that from a whole network that is put back, or run again from a copy of its folder, on purpose.
  That network would be stopped until its machines were restarted. The test above has no memos, and would still fail. It was not built.
