# Bug 253: with a bare majority on slow links, one large transaction stopped the log

## How it showed
A tester of the fix of [bug 215](bug-215-records-that-nearly-depose-a-leader.md) found it with real processes. One of three sequencers was dead, or two of five, and the links carried 100 kB a second.
The first or second transaction of 120 kB got no receipt in 40 s. There were 25 elections, and nodes said that no sequencer led. Nothing was lost. With all sequencers up, or without that part of that fix, each took 1 to 5 s.
So this was [bug 172](bug-172-a-large-record-on-slow-links.md) again.

## Cause
A follower took a slow term's count back if the record arrived in that term, taking that to mean that the leader had outlasted it. But a bare majority needs the old leader's vote, which waits behind the record.
So the record always arrived in its term, though the leader had resigned. No leader was ever borne, and each new one was sent the transaction again.

## Fix
The count is taken back only if the follower has not asked for votes since it counted the term (`acquitLeader`, in `consensus/slowlinks.go`). It does that sooner than a leader resigns. This only times elections.

## Tests
`TestASlowLeaderIsBorneByABareMajority`, in `consensus`, has a fake clock. `TestLargeTransactionsAreSavedByABareMajorityOverSlowLinks`, in `lab/cases/log`, has real processes. Both fail without the fix.
In the first case, each transaction now takes 1 to 5 s.

## Cost
A record that makes a follower ask for votes in vain counts its term again, as before the fix of bug 215. No format or message changed.
With a bare majority on links of 25 kB a second, such a transaction takes up to 28 s, against 6 s with all up. It did without the taking back too.

## Review
The tester who found it wrote this fix. A second one ran six cases on separate processes, with links of 100 kB a second, six transactions of 120 kB each, and a counter whose receipts and reads were checked.
The leader was killed, a follower paused, or one cut off; two of five were killed; the other follower was paused for 2 s as well; and a paused one returned before the other was killed.
All answers were right, and 35 of those transactions took 1.3 to 4.5 s. The first after that last change took 21 s. The follower that had returned may still have been catching up, which was not checked.
The test with the fake clock fails without the fix.
