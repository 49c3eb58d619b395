# Bug 580: first transactions waited behind a braked group's whole load

**Fixed.** It broke P5 for a few transactions, and gave no wrong answer.

## How it showed
With all hosts of one group frozen for 97 ms of every 100, [the others' worst second](the-hosts-brake.md#by-the-fastest-replica) had a p99 of 6.5 s. An older build had 0.18 s, so we suspected the change to the fastest replica, or the measure.

It was neither. The older run's longest wait of the others was 7.1 s, and the newer one's 7.6 s. A second had about 400 others, so five slow ones make its p99. And bench counts those behind a nonce apart.

## Cause
A sender's first transaction writes to that account's group, which it does not touch. The brake held such work only while it was most of the group's backlog. That was meant to tell a flood of them.

1. The less the brake lets through, or the more is parked for want of witnesses, the larger is the share of a mere trickle.
2. One that was held then joined the end of its client's queue, behind all that did touch the group.

We printed each held job that used nothing of the group but its sender's account, with `hot-pool` on four crowded cores. Of 40 in three runs, one was a first transaction. The whole backlog was then 421,097 gas of such work, and 286 jobs waited at the brake.
That run had a longest wait of the others of 7.6 s. The rest had later nonces, and those whose keys we printed paid from the sender's balance, which is touching. The runs on 20 cores were not traced.

## Fix
- First transactions are held only if they are also over 10 million gas of the shard's backlog. A share can't tell a flood from a group that is all but down: only an amount can.
- Those that are held are a flow of their own.

| On the scripted network: the longest wait | Before | After |
|---|---|---|
| 50 a second, beside 300 held calls, at hosts that run 67 a second | 6.1 s | 5 ms |
| 50 after a burst of 400, beside 3,000 held calls, at hosts that run 500 a second | 6.9 s | 0.39 s |
| The hosts' lag under a flood of them, through one gateway | 284 ms | 284 ms |

**The price:** each shard may leave a group 10 million gas of first transactions, however slow that is. With many gateways, a flood of them makes a longer lag than before. That was not timed.
With the fix, the others' longest wait on those crowded cores was 1.4 s in a run that held 8,727 back, and 1.2 s in one where no brake came on. The bug is too rare for two runs to prove much.

## Not taken
- **Serving them first.** A flood of them would starve the group's own clients.
- **Letting all go when they are no longer most.** A flood's whole queue would reach the hosts at once.

Our first test stalled the hosts for up to 2 s at a time, and passed without the fix: the scripted hosts kept vouching, so the backlog stayed full of other work.

## Tests
`go test ./internal/gateway/txpool -run 'TestATrickleOfFirst|ThatAreHeldPass|TestAFloodOfFirst'`
