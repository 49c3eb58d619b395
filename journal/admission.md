# Admission by age

The first core decided at the door. It estimated what each transaction would cost from its contract and selector, and had a gate, lobbies, turns and crowds to act on that.
A client that changed selectors or senders passed them all, and a wrong estimate was itself [a ceiling](ceiling.md).

The new core assumes nothing in advance. Everything is let in, up to a bound in bytes, and waits in fair lines: by client, and within a client by contract.

- After 200 ms a transaction gives way to newer ones. The backlog may have a window of attempts under way, which shrinks while attempts are slow.
- After a second it is refused, unless its client's share has room for it to stay. So a transaction that need not wait is never turned away for the sake of those that must.
- A run is stopped at 1.5 million gas, and goes on in a slow class, where a client has one core at a time. Gas that was really used can't be faked, as a selector can.

## What it missed

Tests and reviews by others found each of these. [Testing the pool](testing-the-pool.md), [reads](reads.md) and [the review](review.md) have the figures.

- A long run held a busy key's lock until its block came.
- Where every attempt was slow, the window stayed at its least, and the backlog never drained.
- One client could fill the overlay, or spoil it with voids that it arranged.

## What is not shown

**Past the ceiling it is not calm.** Offered 25,000 tx/s of `hot-pool`, the network carried 14,500, less than the 15,000 that a smaller one keeps up with.
`two-markets` carried 10,000 when offered that, and 8,200 when offered 13,000. Runs a transaction rise from 2.5 to over 4. A backlog's predictions go stale and are made again,
and a sender's new transactions wait for its old ones, which are the ones that give way. Serving a sender's oldest transaction at the rank of its newest is the next thing to try.

We later [switched off each mechanism](switching-off.md) on the scripted network, but not under real load.
