# Bug 216: sends beside a flood wait for seconds after a group has returned

**Open.** No answer was wrong, and nothing was lost.

## How it showed
A tester of the fix of [bug 213](bug-213-a-copy-is-shed-while-its-original-is-at-the-lane.md) found it with the check of the promises, in `overload` with seed 5, on a machine with about three times as much work as cores.
A flood went on, and a group returned from a pause. From 6 to 15 s later, 35 sends that needed neither got their receipts only after 5.1 to 11.0 s. L4 allows 5 s.

## Cause
Not found. To see whether that fix had caused it, the same run was made three times with it and three times without, all at once and with four cores each.

| | The longest wait | Verdicts |
|---|---|---|
| With the fix | 3.8, 4.3, 4.1 s | All passed |
| Without | 3.7, 4.5, 4.8 s | Two failed, by bug 213 |

So waits come close to the limit either way, and the fix stays. The returning group's backlog and the flood may simply fill the four cores. That has not been shown, and no fix has been tried.

## Test
`TestOnlyTheFloodWaitsAfterAGroupHasReturned`, in `lab/promises`, is that run. It is marked as expected to fail, though it fails only now and then.
