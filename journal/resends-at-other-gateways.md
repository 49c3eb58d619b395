# Why resends halved an overloaded network's rate

## The problem
At twice its ceiling, with clients that send again after 5 s, the network carried half of its ceiling, and 15% in some seconds ([bug 72](bug-72-resends-feed-an-overload.md)). [Two causes](one-kind-of-admission.md) had been mended, and the third was unknown.

## The cause
We read every gateway's counts each second. The rate held until the median wait passed 5 s, and fell to a third in the next second. From then on hosts were asked for a quarter of all outcomes, and ever more transactions waited for a nonce.

**A resend goes to another gateway,** as it would behind any load balancer. All our tests of overload had sent it to the same gateway. That had two effects:
1. The other gateway made a job of it. So a transaction was checked once at each gateway, and perhaps run and offered there. Its client's gateway then had to ask a relay for the entry, and a host for the outcome.
2. A transaction that was shed kept its place only at the gateway that shed it. Anywhere else it came behind its sender's later nonces, which took cores and room in vain. In the end 390,000 waited for a nonce.

We had guessed that witnesses grew too old while offers waited. That was wrong here: the lane returned few offers until copies met in it.

## Options
| Option | |
|---|---|
| Drop a transaction once its client has left | The order would be that of the resends, so every sender would have gaps. Not built |
| Forward each transaction to a gateway that its hash chooses | A forward that goes unanswered may yet run, so every refusal would depend on it. A paused gateway would hold up a share of all calls. Not built |
| Send each late result to all gateways | About 600 bytes for each transaction and gateway. Not built |
| **Tell the others what waits, and let a resend wait for its original** | Taken. It is about 16 bytes for each late transaction and gateway, nothing without a backlog, and no refusal depends on it |

With that, what was shed still came back late, and clients that were told to send again made up to 175,000 calls a second. So the backlog for the cores is now an **inbox** of bytes. A transaction takes 192 bytes there besides its own, where a job is counted at 1,536.
Only about 1,000 jobs in each shard wait for their signature checks. And the 15 s after which a backlog is refused now begin at that check: to refuse the oldest transaction makes a gap.

## Results
**Counted** on the scripted network, by `TestResendsAtOtherGatewaysAddNoWork`. A signature takes no time there, so only the work differs.

| 15,200 calls; the lane is the limit | Without the news | With it |
|---|---|---|
| Signatures checked | 22,998 | 15,215 |
| Runs | 42,288 | 32,504 |
| Offers that the lane returned | 1,215 | 69 |
| Outcomes from hosts | 6,027 | 14 |

**On a quiet machine with 32 cores,** which also ran the generator: three gateways, 60,000 tx/s of `hot-pool` for 20 s, and resends after 5 s. The ceiling was about 29,000. The versions took turns. Each run was cut off with its backlog left, so its answers were not checked.

| In thousands | Before | With the news, and a cheaper loop |
|---|---|---|
| Receipts in 35 s | 503, 479 (a third run did not start) | 668, 811, 761 |
| In the worst second | 4, 4 | 4, 12, 9 |

The inbox and the cheaper loop were then timed against the news alone, in the same way on another such machine. Its ceiling was 30,000 to 35,000.

| In thousands | The news alone | With both |
|---|---|---|
| Receipts in 25 s | 549, 527, 659 | 585, 605, 679 |
| In the worst second | 13, 8, 16 | 7, 6, 14 |

That gain is within the noise. The rate holds for about four seconds longer, and then dips deeper, about when the inboxes fill. We did not trace that dip. **So on one machine the target of 90% in every second is missed:** the mean is about three quarters.

**When the lane is the limit,** one run of the whole change on the same machine type offered 40,000 tx/s of `v3-pool` for 15 s, at three and a half times its ceiling. Each of seconds 2 to 30 had 10,000 to 13,000 receipts, beside up to 77,000 resends a second. That run was cut off too.

## What is left
Each resend is still read, parsed and hashed, for about 25 µs. A backlog of 20 s brings two to four for each transaction that is carried. Where gateways have no cores to spare, that is the loss.
A build with the race detector, at ten times its ceiling and with a time-out of 2 s, ran nothing new for 40 s. Its answers came too late for their clients, and copies of finished transactions went before all others. Copies are now only another flow; that run was not repeated.

## Tests that changed
- `TestWhatIsShedGetsBackInByItsTurn` now has room for 4,000, or else nothing would be shed. Its load and its demands are the same.
- The simulation now sends duplicates to a gateway that has just started, from a client that is over its quota. Four of the first 32 seeds then showed the planted bug "a refusal does not look at the nonce", whose search had begun at seed 519.

## Review
- **Requests from other gateways were in nobody's room.** Each stayed for up to 10 s after its client had hung up, so only the client's rate bounded their memory. A transaction that has four requests now takes no more of them.
- **A resend could wait for an original that was parked,** although its own gateway might hear that group. It is now sent back at once. That was found by reading, and has no test.
- An inbox whose jobs all ended in one step asked for no further tick. It now does.
- Two gateways can't wait for each other: a gateway that has only a waiting resend says that it does not have the transaction. No refusal and no client's name passes between them. That was only read, as were the recycled drafts, the hand-overs and the cache's views.
- `TestWhatIsShedGetsBackInByItsTurn` is still strict: it fails if what is shed loses its place. Its old setting is back as a second test, with the same demand on the rate.
