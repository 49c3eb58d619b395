# Bug 72: resends feed an overload

**Open in part.** Refusals now give true reasons, and a resend adds no work to the pool. A large enough backlog still makes the rate collapse.

## How it showed

Clients give up after 2 s and send again. Once the backlog is large, receipts stop, and it outlasts the load that caused it. Refusals said that healthy groups were down. The tester of the known issues found it.

## Causes, and what was done

| Cause | Now |
|---|---|
| A group that left a fetch unanswered for 250 ms was called "down". So was one that had returned, while its backlog was being released | It "is not answering in time", or "is working off a backlog" |
| Whatever rested was told that the gateway was overloaded | It is told what it waits for: its client's stake, its sender, a rival, or the lane |
| A transaction that ended between two of its client's calls was forgotten. The resend queued for a core, had its signature checked, and was looked for in the log and at the hosts | The pool keeps such results for ten seconds, up to 64 MiB, and answers at once (`txpool/results.go`) |
| Transactions that waited for their client's stake were run again every 320 ms | They queue: see [bug 87](bug-87-a-stake-taken-out-of-turn.md) |
| Each call registered with its context on the pool's loop, and a step's time-outs were encoded ahead of its questions to hosts | A connection registers once, and answers have goroutines of their own (`submit/callers.go`) |
| **Each call has to be read, parsed and answered** | About 18 µs, where it was 20. **This is what is left** |

Clients with a fixed time-out call at a rate that goes with the number in flight, whatever they are told. So 150,000 in flight cost the gateway 1.3 cores, and the transactions get what is left.

## Measurements

The network and the generator shared four cores of a busy machine, with 2 groups and 1 gateway. The load was `steady` on 100 contracts for 15 s, and then 1,000 tx/s.
"After" is the receipts a second in the 20 s that followed the overload. Runs of one build differ widely, so these are all that were made with these builds.

| Build | Offered | Resends | After | The backlog was gone |
|---|---|---|---|---|
| Before | 14,000 | no | 6,700 | in 22 s |
| Now | 14,000 | no | 7,000 | in 22 s |
| Before | 14,000 | after 2 s | 3,300; 600; 1,300 | in 34 s; the run was ended first; not in 60 s |
| Now | 14,000 | after 2 s | 1,600; 3,100; not recorded | the run was ended first; in 50 s; within 60 s |
| Now | 20,000 | after 2 s | 250 | not in 60 s, with 309,000 in flight |

The aim was half of the rate without resends, and no backlog after a minute. The first is not met, and the second only for the smaller overload.

## Attempts that failed

- **Starting a send on its socket's own goroutine.** That took a call to 15 µs. One run gave 2,700 receipts a second, and another collapsed while other work had a third of the cores.
  It only moves the point of collapse, and lets a socket keep a core from the pool's loop, so it was left out.
- **A smaller backlog** was not built. Those who are refused come back too, so the calls do not become fewer.
- **Reading the socket more slowly** was not built either. Every answer on that connection is then later than its client's time-out.

## Tests

On the scripted network, in `internal/gateway/txpool`: `reasons_test.go`, `TestAResendOfWhatHasJustEndedCostsNothing` and `TestResendsAddNoWorkToABacklog`.

`TestResendsDoNotKeepAnOverloadGoing` in `lab/cases/pool` is expected to fail, and is near the edge: it passed in its last run. That took 104 s, 4.9 GB of memory and 1.2 GB of disk on four cores. It gives up after two minutes.

## Cost

Up to 64 MiB at a gateway, and a lock for each answer. The words of refusals have changed, so a client that looked for "is down" has to look for "is not answering in time".

## Review

A tester who had not written the fix looked for a wrong answer from the results that are kept. Thirty senders sent two rivals for each nonce to two gateways, again and again with a time-out of 1 ms,
while the leader, a host and each gateway were paused in turn. One rival ran each time, and all 22,872 receipts of 5,731 transactions agreed with each other and with `eth_getTransactionReceipt`.

Of the tests that took the new words, `lab/sim` is as strict as before. `lab/review` would have let a group that is down be called overloaded, or said to work off a backlog. It now demands "is not answering in time".
The test in `lab/cases/pool` only gained a way to fail, its time limit. Its search for "is down" now only guards against the old words, and `reasons_test.go` checks the new.
