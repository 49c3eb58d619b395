# Bug 139: a laggard vouched for a sequencer among other voters than it had missed, and saved records were lost

**The proof that this page speaks of has been replaced** by [a simpler one](bug-49-a-majority-waits-for-a-dead-sequencer.md#fix). The first rule below stays. For the second, vouchers are now always counted among the voters that the disk named at the start. The tests stay.

## How it showed
A tester of the fix of [bug 133](bug-133-a-voter-came-and-went.md) found it by reading, and showed it in the simulation of consensus. It was not shown with real processes.
In both cases there are four voters, one of which is removed. A laggard hears nothing of that, nor of a mover's life on another machine. The mover returns to the machine and the disk that it had left, the laggard vouches for it,
and the two replace a committed record. No disk but the mover's is ever old.

1. The mover led, and stopped when only it knew that the removal was committed. Elsewhere it began on an empty disk, while the next leader had yet to commit the removal.
2. The mover left before the removal. Back home it surveyed all, and caught up as far as the removal. Then it lost the leader, whose disk did not say that its last record was committed.

## Cause
The proof needs the survey elsewhere and the vouchers at home to be counted among the same voters. Two of four, and a quorum of three, need not meet.
In the first case the life elsewhere counted among earlier voters than those of the disk at home. In the second, the life at home counted among later ones than its disk had begun with, and so dropped its floor.

## Fix
- A leader with a promotion or removal that it does not know to be committed does not report that it leads. So a survey can't end on its word, and must hear all the voters and learners, or wait for the commit.
- Once a sequencer has applied a change of voters, or taken a snapshot from the leader, it is not vouched for in that life.

Why that should be enough: take the first life elsewhere that took part, and the voters of the disk at home. If it counted among those, it met a voucher. If among later ones, a quorum without the mover had saved the next change,
so one of the vouchers has that in its log or has applied it, and does not vouch. If among earlier ones, no leader could speak for them, so it heard everybody. The argument assumes that no majority is elsewhere at once, which is [bug 132](bug-132-a-majority-moves-and-returns.md).

## Tests
`TestASurveyDoesNotRelyOnALeaderThatIsChangingTheVoters` and `TestAVoucherDoesNotCountAmongLaterVoters`. In each, a committed record was replaced before the fix.
`TestRandomMovesWhileVotersChange` moves one sequencer among three machines, amid changes of voters, one-way cuts and restarts just after a snapshot. It also fails if a proof passes wrongly and nothing happens to be lost.
Before the fix it showed the second case in one seed of 100, and never the first, so it is a weak search. After it, 300 seeds passed, and 120 with two movers among five to seven voters, which were not kept.

## Cost
A sequencer that starts amid a change of voters waits for its commit, or to hear all. One that has taken a snapshot while it recovers, and then loses the only holder of its floor, waits for that one,
as in what is left of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md). No format changed.

## Review
Nobody but its author has attacked this fix.
