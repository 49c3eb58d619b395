# Bug 529: while a group is down, a long search of its logs times out

**It is open.** It is a wait, and no wrong answer.

## How it shows
A tester called one contract 300,000 times, killed its group's host, and asked `eth_getLogs` for a topic that no event has. The call timed out after 30 s, twice, on busy cores. With the group up it took 1 s.
History had sealed 283,995 of those entries.

## Cause
A search goes to history only for what is pruned (`gather`, in `chain/events.go`). For the rest, another group recomputes each entry of the group that is down, whatever the filter.

## Test
`TestASearchOfAGroupThatIsDownTakesFromHistoryWhatThatHasSealed` counts the entries that are rebuilt, and is marked.

## Left to try
The search could take the sealed part from history, and rebuild only the tail. That was worked through, and not built.
A gateway may not yet ask how far history has sealed. The search must not wait for a history node that hangs, since it needs none today. And a filter's kept progress assumes that history gives the start of a range for all groups at once.
