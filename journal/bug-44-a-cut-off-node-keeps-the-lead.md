# Bug 44: a history node that was cut off from the relays kept the healthy one from sealing

## How it showed
The first node could not reach the relays. It failed, rested for 8 s, and took the lead back, whereupon the second dropped its draft. A segment that took longer than that to replay was never sealed.

## Cause
Time alone made a node able again, and a writer that lost the lead threw its work away.

## Fix
After a failure a node is able only once a relay has given it a batch that is not sealed yet. If no node is able, each still tries after its rest.
And a writer that gives way seals its draft first, so nodes that take turns, for whatever reason, still get on.
A node whose writer fails again and again for another reason, as when only its uploads hang, rests twice as long each time, up to about eight minutes, while another is able.

## Tests
`TestAHistoryNodeThatIsCutOffLetsAnotherFinishASegment`, `TestAWriterThatGivesWaySealsItsDraft`, `TestANodeThatKeepsFailingLeavesTheLeadForLonger`.

## Cost
A change of writer leaves a short segment. Not measured.

## Review
A reviewer read the rules for the lead and found no order of failures in which no node tries, and paused the writer or another node in [repeated rounds](bug-08-pruning-after-the-store-is-lost.md#review). No other partial cut was tried.
