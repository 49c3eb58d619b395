# Bug 531: while a group is down, a long search of its recent logs times out

**It is open.** No answer is wrong.

## How it shows
A tester of the core called one contract 300,000 times, killed its group's host, and searched all blocks for a topic that no event has. The search timed out after 30 s, twice, though history had sealed 283,995 of those positions.
With the group up it took 1 s. With 120,000 calls it took 22 s, against 0.4 s. The cores were shared.

## Cause
`Chain.gather` asks history only for what the hosts have pruned. For the rest, another group recomputes every entry of the group that is down, whatever the filter. A retry starts from nothing.

## Test
`TestEventsOfAGroupThatIsDownAreNotRebuiltWhereHistoryHasThem`, in `gateway/chain`, is marked.

## Left to try
No fix was tried. If a group is suspected, the search could take what history has sealed from there, and rebuild only the rest. It must not then wait for a history that is down too, or fail on blocks that history has dropped.
