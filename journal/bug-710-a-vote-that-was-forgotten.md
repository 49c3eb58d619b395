# Bug 710: a host forgot a replica's vote, and answered from its wrong store

**Fixed.** A model found it by reading, while it looked for a race behind [a test that had failed by chance](tests-that-were-loosened.md). It was shown on the fake clock, and not on real processes.

## How it showed
A host starts on a store with a wrong value. Its replicas have stored less, but enough to differ. They answer its first question, and miss the next one, as after a reset or a delay of 0.5 s.
The host gave the wrong value to a reader, and went on until its next audit, up to 2 s later. It takes a store that has gone bad ([bug 565](bug-565-what-two-runs-do-not-catch.md)) where the log can't refute it.

## Cause
`compare` first asks for each replica's tally at its own end. If one differs at an earlier position, it asks all again for that position, and it counted only those second answers.
With none there was no vote. But `seekVote` saw a replica that differed, took the vote for held, and ended its wait.

## Options
| Option | Verdict |
|---|---|
| `seekVote` goes on until a vote has been held | Not built. It gives up after 3 s, and the audit would have the same hole |
| A first answer for that position counts, unless the replica has given a second | Chosen. A tally at a position says the same whenever it was given |

## Cost
None in messages. A right host whose one reachable replica is wrong now stops answering at that moment, as it did if the second answer came.

## Test
`TestAHostCountsAReplicaThatDiffersAndThenFallsSilent` failed in 5 runs of 5 without the fix.
