# Bug 185: gateways passed a healthy lane while long chains of nonces drained

## How it showed

A tester of the core found it on real processes, on four busy cores. Two senders had 7,500 nonces waiting for a paused group. When that returned, gateways turned to their own lanes in three runs of three.
Two lanes spoil each other's chains, so the rate fell from 400 to 85 a second, and one drain took longer than the check of the promises allows. It came with the fix of [bug 40](bug-40-a-lane-that-has-lost-some-links.md).

## Causes and fixes

A gateway blamed the lane for three things that were no fault of it.

| It took for a shortfall | Now |
|---|---|
| An outcome that hosts had, of a nonce that had had a position for 2 s. But that attempt had been void, and the outcome was of a retry that had only just been placed | It counts only for an attempt that was in the log when the offer was last sent |
| Any two times, up to 4.6 s apart, that the lane called a group absent which the gateway heard. A busy lane does so now and then, for under a second | That must go on for 1.2 s, without a break of a second. And the gateway's witness must be as fresh as the lane's has to be |
| Offers that its own lane had left unanswered, once it had gone back to the named one. So it could leave again at once | Only the lane that was sent an offer is to blame for it |

## Tests

In `gateway/txpool/links_test.go`, one for each row, which fails without it: `TestALaneIsPassedForAnOldAttemptButNotForARecentRetry`, `TestALaneIsNotPassedForSuspectingAGroupNowAndThen` and `TestALaneIsNotPassedAgainForWhatTheGatewaysOwnHasFailedAt`.
The fresher witness has no test of its own.

The tester's case was run once after each step, on a machine with twice as much work as cores.

| Rows mended | Times that a gateway passed the lane for 8 s | The backlog was gone after |
|---|---|---|
| None | 3 | 54 s, which broke the check's limit |
| The first | 1 | 44 s |
| The first two | 3. The lane really was over 2 s behind once, and the third cause then showed | 55 s |
| All | None, by the lanes' counts of offers. One gateway used its own for a moment | 45 s |

## Cost

If the lane really is cut off from the hosts, hot transactions wait for 1.3 s after every 8 s, where it was 0.65 s.

A lane whose cores are starved until it is 2 s behind is still passed, since a gateway can't tell that from a lost link. And such a drain is slow with one lane too, as a void takes its sender's later attempts with it.
So after these fixes the check's `-scenario torrents -seed 3` still went over its limit of 45 s, in its one run on that machine. Whether a lane was passed in that run was not recorded.

## Review

A tester who had not written the fix checked that a lane which has really failed is still passed, with real processes and 150 mints a second for 22 s. None failed.

| The lane | The longest wait |
|---|---|
| Is cut off from all hosts, or only from the contract's group, or only hears none of them | 1.6 s |
| Can't deliver its reports | 4.1 s |
| Is paused | 0.4 s |
| Is cut off from another group | 0.04 s |

Each of the three tests fails without its row. The third still passes if only the first of its two checks of `sent.to` is taken out. The drain that first showed the bug was not run again.
