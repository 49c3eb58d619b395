# Bug 516: on a narrow line, a gateway fetches code many times over

**It is open.** No answer is wrong, and it ends by itself. It is what the fix of bug 475 left.

## How it showed
A tester put a restarted gateway behind a proxy with one shared line and a round trip of 40 ms. It got one call each for contracts of 23 kB.

| Line | Code needed | Received | Took | The code alone would take |
|---|---|---|---|---|
| 4 Mbit/s | 4.7 MB | 59 MB | 119 s | 9 s |
| 10 Mbit/s | 9.4 MB | 86 MB | 70 s | 7.5 s |
| 50 Mbit/s | 9.4 MB | 35 MB | 6.7 s | 1.5 s |

On the first two lines it was not ready meanwhile. With the code in its cache, the first case took 2.8 s.

## Cause
This is by reading. After 5 ms without an answer, the next node is asked too, so each code comes several times. The queue makes the groups suspected, and the transactions then wait for those and stop asking.
After a second without a caller, a question ends, and its answer is thrown away. When the group seems to be back, all begins again.

## Fix
None was tried, for lack of time. The tester suggests keeping every answer, and counting a fetch against the gateway's limit until its question has ended.

## Test
`TestCodeOnItsWayIsNotAskedForAgainAfterABreak`, in `platform/peers`, is expected to fail. It shows only the answer that is thrown away.
