# Bug 215: records that nearly depose one leader excuse the next (still open)

## How it showed
A tester of the fix of [bug 211](bug-211-a-lone-slow-leader-keeps-the-lead.md) ran its case on real processes, with links of 480 kB a second. They carried a transaction of 120 kB each second, which deposed nobody, and the leader was restarted once.
Then the new leader's links fell to 60 kB a second. It kept the lead, and a small transaction got no receipt in 8 s. Without the restart, or on links of 700 kB a second, another took the lead and receipts took 10 ms.

On overloaded cores those two controls stalled too. Elections had come unasked there, so that may be the cost that [bug 172](bug-172-a-large-record-on-slow-links.md) names.

## Cause
`countSlowLeader` counts a term once the heartbeats have been held up for 0.25 s, but a follower stands only after 0.3 to 0.41 s. A record in between counts, and keeps the count alive, though no election has failed.

## Test
`TestRecordsThatNearlyDeposeALeaderExcuseNoLaterOne`, in `consensus`, is expected to fail. No fix was tried.

## Cost
None: only a test was added.

## Review
