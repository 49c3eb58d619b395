# Bug 284: a revoked operator was told that no sequencer leads

## How it showed
A tester saw it after `weft operator replace`, and a developer's test showed it. With the old certificate a command waited for its whole time, and then said that no sequencer leads and that none answers.
`weft status` said first that nothing can be saved, and that every group is down. The true reason was only among its lesser problems.

## Cause
The wait for a leader went on after a refusal as after silence. The status counted a node that refuses as down.

## Fix
The wait ends at the refusal, and gives its words. The status then has that as its one problem, since it can know of no others.

## Test
`TestARevokedOperatorIsToldSo` fails in both parts without the fix.

## Cost
None.

## Review
With real processes, a tester used the old certificate after `weft operator replace`. `weft node list` was refused in 0.1 s with the reason, and `weft status` gave that first. The new certificate worked.
