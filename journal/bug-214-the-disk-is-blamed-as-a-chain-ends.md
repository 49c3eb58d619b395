# Bug 214: as a long chain ended, the host still said that its disk may hang

## How it showed
A tester of the fix of [bug 206](bug-206-a-long-chain-is-blamed-on-the-disk.md) ran that case again on real processes. Each of three hosts gave the right reason while it waited.
When the input came, it said *its disk may hang* until its store had moved, and that was the last error in its log.

## Cause
The time that the first entry had waited for its input counted against the disk.

## Fix
The host blames its disk only when the first entry has had its inputs for 10 s (`showReadiness`). It is not ready in just the same cases as before.

## Test
`TestAHostBlamesItsDiskOnlyLongAfterAnInputHasCome`, in `internal/host`. The case on real processes was run again with two returning hosts, and neither blamed its disk.

## Cost
If the disk does hang just then, the host gives the other reason for up to 10 s more.

## Review
A second tester ran the case on real processes. Two hosts came back, after 18 and 43 s, with the right values, and neither blamed its disk.
The test fails without the fix, and passed 18 times of 18 on busy cores, where a delay only lengthens the time that it checks.
Only read: a disk that hangs while no input is lacking is blamed as soon as before. No hanging disk was tried.
