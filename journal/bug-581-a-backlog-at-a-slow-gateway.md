# Bug 581: a backlog drains at the pace of the slowest gateway

**Open.** No answer is wrong, and nothing is lost.

## How it showed
On 400 groups with ten gateways, 15 s of `peak` at 90,000 tx/s left 630,000 in flight. On an otherwise idle network they took 45 s, mostly at 5,000 to 30,000 a second. Nearly all waited for an earlier nonce, and the lanes' loops were under half busy.

## The cause
A client that sends to ten gateways in turn leaves every tenth nonce of each sender at each of them. So a backlog moves at no more than ten times the rate of the slowest, and the other nine wait.
A gateway that is short of cores passes on new sends, but not those that it has taken. And a call that has waited for its nonce has given up its run, so it needs a core again: 1.7 times on average, in a long queue.

The scripted network shows that. **That it is what the real run met is an inference,** since we kept no metrics of the slow gateway:

- One gateway's machine lost 57% of its time in that run. In the five runs before it, the worst gateway's lost 14 to 28%. Clients were told that a gateway had been paused, and 729 times that one had not answered another.
- Receipts came roughly in the order of sending, as from one queue. If each sender had had a limit of its own, the thousands with few nonces would have ended early.
- At a healthy gateway, calls for the lanes were offered 28 ms after their last wait for a nonce, on average, and 8.9 s after they came.

**It does not explain** the slow drain after a group's pause at 40,000 tx/s, where no gateway lost over 26%, though two forerunners lost 40%. Nor does it say why a backlog began at 75,000.

## What was tried
[The scripted network](patches/slow-gateway.patch) had ten gateways, three lanes and 20 ms for the log. It held back one nonce of each sender for 3.5 s of `peak` at 8,000 tx/s, and then sent those and nothing more.
That left 27,300 calls of 189 senders, or 24,500 of 2,745. These are single runs on the fake clock. The pools' own loops take no time there, and the real backlog was over twenty times as large.

| | 189 senders: the drain | Offers returned | 2,745 senders |
|---|---|---|---|
| No fault | 0.9 s | 11% | 0.6 s |
| Ties forbidden, so three seats | 2.3 s, and 89% in 1.1 s | 12% | |
| One gateway frozen for 70% of the time, in slices of 120 ms | 1.1 s | 11% | |
| The same for 60%, in slices of 350 ms | 1.6 s | 18% | |
| **One gateway makes only 1,000 runs a second** | **4.9 s** | 24% | **3.7 s** |
| It makes 500 | 10.0 s | 37% | |
| 1,000, and a sender's reach lasts four times as long | 4.2 s | 43% | 3.7 s |
| 1,000, and an old call that has its run is offered whatever the reach | 4.2 s | 24% | 4.9 s |

With the slow gateway, most senders' first open nonce waited there for a core. Neither change in the last two rows was kept. To spare all its repeated runs could gain only a factor of 1.7.

**Wrong guesses.** We first blamed [changes of seat](senders-that-change-nodes.md), and meant to give a sender that is behind one seat. They cost the busiest senders a second, but the bulk still drained at 25,000 a second.
We also suspected that early offers fill the credit. Without a slow gateway, few senders' first nonces waited for that.
A pause of the log is a poor way to build this backlog: the division is empty after it, so all calls meet in one seat.

## What would mend it
A gateway that is short of cores would have to pass its waiting transactions to its peers, the oldest first. Each then has a copy elsewhere, so the gateway could no longer refuse it for lack of room, and the peer needs room too. We did not build that.

## Tests
In `gateway/txpool`, `TestIdleGatewaysTakeOverTheBacklogOfOneThatIsShortOfCores` is expected to fail. `TestABacklogOfNoncesAtSeveralGatewaysDrainsPromptly` is the same backlog without the fault.
