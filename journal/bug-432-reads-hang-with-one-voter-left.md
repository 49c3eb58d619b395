# Bug 432: going from two sequencers to one, under reads, hung the network

## How it showed
Found by a tester of what Weft assumes of its libraries. After the removal, the remaining sequencer made blocks, but answered no read until it was restarted.

## Cause
Raft confirms an open read only when a peer answers a heartbeat. With no peer left, the open reads stayed open, and with 32 of those the leader asked for no more.

## Fix
A leader that has become the only voter asks again for its newest open read. That is confirmed at once, and releases the earlier ones.

## Tests
`TestAnOpenReadIsConfirmedWhenOneVoterIsLeft` fails without the fix. The tester's case passed on all of its eight networks.

## Cost
None.

## Attempts that failed
None.
