# Bug 72: resends feed an overload

**Open in part.** [Its largest cause](resends-at-other-gateways.md) was found later, and the inbox and held answers of that page have [replaced the allowance](merging-the-gateway.md#resends) that this one describes.
Refusals give true reasons, and a network that has room works its backlog off, also one of long chains of nonces out of order. But resends still have to be read, so a large enough backlog makes the rate collapse.

## How it showed

Clients give up after 2 s and send again. Once the backlog is large, receipts stop, and it outlasts the load that caused it. Refusals said that healthy groups were down. The tester of the known issues found it.

## Causes, and what was done

| Cause | Now |
|---|---|
| A group that left a fetch unanswered for 250 ms was called "down". So was one that had returned, while its backlog was being released | It "is not answering in time", or "is working off a backlog" |
| Whatever rested was told that the gateway was overloaded | It is told what it waits for: its client's stake, its sender, a rival, or the lane |
| A transaction that ended between two of its client's calls was forgotten. The resend queued for a core, had its signature checked, and was looked for in the log and at the hosts | The pool keeps such results for ten seconds, up to 64 MiB, and answers at once (`recall/results.go`) |
| Transactions that waited for their client's stake were run again every 320 ms | They queue: see [bug 87](bug-87-a-stake-taken-out-of-turn.md) |
| Each call registered with its context on the pool's loop, and a step's time-outs were encoded ahead of its questions to hosts | A connection registers once, and answers have goroutines of their own (`submit/callers.go`) |
| Each resend was parsed, hashed, taken through the pool's loop and timed out there. One that the pool had no room for became a new job each time | Beyond its client's allowance it is put off, at a fifth of that cost: see below |
| Resends of transactions that the pool had used up the allowance, and kept out the earlier nonces that those waited for | Those that the pool has shed go first: see below |
| Far nonces kept the room, and their resends the cores, so the next ones could not get in | A sender's room goes to its lowest nonces, and such a resend needs no core: see below |
| **Each call has to be read and answered** | About 5 µs. **This is what is left** |

Clients with a fixed time-out call at a rate that goes with the number in flight, whatever they are told. Once the gateway reads more slowly than that, calls queue in front of it for longer than the time-out.
Then every receipt comes too late to count, so the rate is nothing, and stays so.

### Resends that are put off

`jsonrpc/resends.go` remembers a keyed hash of each lone send on a WebSocket that was answered "unknown": of its client, and its text without the id. When that text comes again it is served as before, within an allowance for each client:
10,000 at once, 2,000 a second, and one for each receipt. Beyond that it is not parsed, and gets "unknown" when its time-out is over, or after 5 s. The pool says when an outcome has come that a call may have missed, and that send is then served at its next try.

So what resends cost the pool goes with its receipts, and not with its backlog. This neither submits nor refuses anything, and "unknown" promises nothing, so no answer can become wrong.

### The tail of a backlog

A second developer found that an idle network did not work its backlog off (see the review). In that tail the pool held 50,000 transactions, and all but a few hundred waited for an earlier nonce.
The pool had shed those nonces during the overload. They could get in again only within the allowance, most of which went to resends of the 50,000.

The gateway now knows whether the pool has a transaction: from its last answer, or because the pool names each that it drops while nobody waits for it (`txpool.Config.Dropped`).

- One that was shed may overdraw the allowance by a second 10,000. One that the pool has is served only while the allowance is in credit. It goes on without that, and its end is told.
- One that was refused between two calls, as behind a gap in its nonces, is served once, as if its client had heard the refusal. So only a full pool adds to those that need the allowance, and otherwise they grow fewer with each that is served.

The allowance grows no faster than before, so resends cost an overloaded pool the same.

### Chains that come out of order

A tester found that shuffled chains of five times `waiting` drained at about ten a second (see the review). There were two causes.

1. **The backlog's room went to whoever came first,** so it filled with far nonces, which could neither run nor leave. Any other was refused after a second, and ran only if its turn fell in that second. So a round of resends moved each sender by a nonce or two.
   Now a transaction without room takes that of its sender's furthest nonce, if the same client sent that and it is not saved (`displaceLaterNonces`). That one is refused in its place. A round of resends brings in a roomful.
   One that waits for a group displaces none: the later nonces are kept for a rival that avoids the group.
2. **Each resend of a refused nonce had its signature checked again.** Those took all the cores, so the nonces that were needed were shed unchecked, again and again, and each time waited for the allowance.
   The pool now remembers the senders of the last 262,144 transactions that it refused behind a nonce (`txpool/signers.go`). Their resends take no core.

These are single runs on real processes, on four cores that the client shared. The hosts were paused for the first 4 s. The client sent again at once after "unknown", and a second after a refusal.

| Senders × nonces | `waiting` | Gateways | Time-out | Before, by the tester | With the first half alone | Now, all had receipts in |
|---|---|---|---|---|---|---|
| 100 × 1,000 | 20,000 | 1 | 1 s | 8 to 14 a second | 763 receipts in 52 s | 45 s; 49 s |
| The same, each to another address | 20,000 | 1 | 1 s | | 55 in 72 s | 46 s |
| 100 × 1,000 | 20,000 | 1 | 30 s | 19 a second | | 48 s |
| 100 × 1,000 | 20,000 | 3 | 1 s | 160 a second | | 25 s |
| 200 × 1,000 | 40,000 | 1 | 2 s | | | **4,376 receipts in 114 s** |

### An idle pool, HTTP and batches

Two more causes were removed later. Shed transactions got back in at a fixed 2,000 a second, even if the pool was idle. That rate now grows by as much with each second in which the pool has shed nothing, and refused nothing of that client. It falls back as soon as the pool does.
And resends over HTTP or in batches were never put off. They now are, once they have been parsed, which costs each such send a hash and two locks.

`TestABacklogThatWasShedGetsBackInWithinAMinute` lost only its mark. It and `TestResendsOverHTTPAndInBatchesArePutOffToo` fail without these changes. `TestWhatIsShedAgainAndAgainGetsInNoFaster` guards the overloaded case.

### What is left

No gateway can make a call free, and none can slow down a client that ignores what it is told. So for any gateway some backlog is too large.

The last row above is from before that. Transactions that were shed unchecked got back in at 2,000 a second, and shuffled chains can hardly run until nearly all are back. That took over a minute.
By then the gateway could not keep up with the calls of the 150,000 that it refused in each round.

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

Those were before resends were put off. The next are all the whole runs since, on a machine that was half as fast and had twice as much work as cores. The figures are the receipts a second in each 15 s, of which the first is the overload.

| Cores | Offered | Resends | Put off | Receipts a second | In flight at the peak, and at the end |
|---|---|---|---|---|---|
| 4, shared | 14,000 | no | no | 2,744; 3,218; 3,388; 3,724; 4,205 | 168,000; 10,000 |
| 4, shared | 14,000 | after 2 s | no | 1,872; 13; 0; 0; 0 | 183,000; 242,000 |
| 4, shared | 14,000 | after 2 s | yes | 1,638; 1,667; 2,203; 2,422; 2,447 | 184,000; 114,000 |
| 4, shared | 24,000 | no | yes | 1,696; 2,460; 2,963; 3,039; 3,266 | 334,000; 218,000 |
| 4, shared | 24,000 | after 2 s | yes, but counted as `sends` | 1,020; 221; 5; 0; 0 | 326,000; 401,000 |
| 5, and 5 for the generator | 24,000 | after 2 s | no | 1,669; 0; 0; ended at 49 s | 335,000; 369,000 |
| 5 and 5 | 24,000 | no | yes | 1,982; 2,611; 3,485; 3,647; 4,266 | 330,000; 179,000 |
| 5 and 5 | 24,000 | no | yes | 2,110; 2,718; 3,018; 1,532; 1,214 | 329,000; 262,000 |
| 5 and 5 | 24,000 | after 2 s | yes | 1,752; 1,621; 1,729; 996; 1,959 | 333,000; 299,000 |
| 5 and 5 | 24,000 | after 2 s | yes | 2,399; 2,865; 2,927; 3,151; 3,758 | 324,000; 193,000 |

With room of their own, a shorter run at 24,000 on four cores still gave only about 300 receipts a second. The generator then took over a core of the four.

The aim was half of the rate without resends, and no backlog after a minute. The runs on five and five cores are those that first showed the bug. Over the whole run they carried 1,611 and 3,020 a second with resends, and 3,198 and 2,118 without.
So the first aim is met on average, by the worst pair only just, and not in each 15 s. The machine's other work makes runs differ twofold. The second aim is not met. It takes 5,600 a second, which this machine did not carry without resends either.

These runs are of the fix of the tail: 24,000 offered, on four cores that the generator shared.

| Shed ones go first | Resends | Receipts a second, 50 to 59 s after the overload | The backlog, of about 300,000 at its peak |
|---|---|---|---|
| no | after 2 s | 1,300 | 52,000 were left when the run was ended, 94 s after the overload |
| yes | after 2 s | 8,000 | was gone in 62.5 s, at 5,970 a second. All 419,100 receipts were checked |
| yes | no | 1,000, which is the load | was gone in 43.8 s, at 7,860 a second |

Each is one run. With resends the network carried 78% as much during the overload, and 76% as much after it, so the first aim is met. The second was missed by 2.5 s, with the cores busy to the end.
It was set for five cores and five more for the generator, and that run has not been repeated since this fix.

## Attempts that failed

- **Starting a send on its socket's own goroutine.** That took a call to 15 µs. One run gave 2,700 receipts a second, and another collapsed while other work had a third of the cores.
  It only moves the point of collapse, and lets a socket keep a core from the pool's loop, so it was left out.
- **Giving room to the lowest nonces, and nothing else.** That drained the chains on the scripted network, which had cores to spare, but not on real processes: see the table.
- **Checking such resends' signatures after all while the pool's loop is behind,** to spare other clients. Their longest wait was still 1.4 s, and 100 × 1,000 nonces took 68 s, so it was left out.
- **A smaller backlog** was not built. Those who are refused come back too, so the calls do not become fewer.
- **Reading the socket more slowly** was not built either. Every answer on that connection is then later than its client's time-out.

## Tests

`jsonrpc/resends_test.go` counts the resends that are served, and `TestResendsBeyondTheirAllowanceAreNotServed` fails if none is put off. The four tests in `jsonrpc/shed_test.go` fail without the fix of the tail. On the scripted network, in `internal/gateway/txpool`: `dropped_test.go`, `reasons_test.go`, `TestAResendOfWhatHasJustEndedCostsNothing` and `TestResendsAddNoWorkToABacklog`.

The three tests in `txpool/shuffled_test.go` are for the chains. Without the first half, 1,514 to 1,961 of 2,000 transactions are left after 30 s, and with it none. The last test fails without the second half.

`TestResendsDoNotKeepAnOverloadGoing` in `lab/cases/pool` keeps its mark, though it passed in its last runs: whether it does depends on the speed of the machine. A run takes about 100 s, 4.9 GB of memory and 1.2 GB of disk on four cores. It gives up after two minutes.

## Cost

Up to 64 MiB at a gateway, and a lock for each answer. The words of refusals have changed, so a client that looked for "is down" has to look for "is not answering in time".

A resend that is put off can't get its receipt, or a refusal. The next one gets the receipt, a time-out later, but waits for a refusal afresh. A transaction that the pool had no room for gets in again only within the allowance, and while such ones use it all, the resends of those that the pool has are all put off.
With the default limits the hashes take up to about 64 MiB, and the calls that wait as much again. Each send on a WebSocket takes two more locks and a few allocations.

The senders that are remembered take up to about 40 MiB. A transaction that has had room to wait can now lose it to an earlier nonce of its sender, and is then told to try again.
Resends that need no core reach the pool's loop faster, and other clients feel that. With 200 × 1,000 nonces on a very busy machine, another client's longest wait was 2.5 s, where it had been 0.35 s. Each is one run of 90 s.

## Review

A tester who had not written the fix looked for a wrong answer from the results that are kept. Thirty senders sent two rivals for each nonce to two gateways, again and again with a time-out of 1 ms,
while the leader, a host and each gateway were paused in turn. One rival ran each time, and all 22,872 receipts of 5,731 transactions agreed with each other and with `eth_getTransactionReceipt`.

Of the tests that took the new words, `lab/sim` is as strict as before. `lab/review` would have let a group that is down be called overloaded, or said to work off a backlog. It now demands "is not answering in time".
The test in `lab/cases/pool` only gained a way to fail, its time limit. Its search for "is down" now only guards against the old words, and `reasons_test.go` checks the new.

A second tester tried the resends that are put off, on real processes. One socket sent 12,000 transactions for a paused group again every 500 ms, with four kinds of id in two places of the text. Of 707,000 calls, 615,000 were put off.
Each call got one answer, with its own id and hash, and every transaction had its receipt within a second of the group's return. The test fails if none is put off.
The same client's transactions for a healthy group, which had timed out once, got their receipts at the next try. But the socket is not told of an outcome that another call has received, here one over HTTP.
Those resends then had to fall within the allowance, and 11 of 30 had not after 12 s. That delays only a client that is beyond its allowance, and only a second copy of a receipt. It has been fixed since: [bug 221](bug-221-a-resend-was-not-told.md).

A second developer asked whether the bug is still there, since its test had passed, and passed again. **It is.** That test offers 14,000 a second. These two runs offered the 24,000 that first showed the bug, on four cores that the generator shared.

| Resends | Receipts in the first 52 s | The backlog, of about 300,000 at its peak |
|---|---|---|
| no | 395,000 | was gone 38 s after the overload |
| after 2 s | 281,000 | fell to 80,000 in 45 s. It then shrank by only a few hundred a second, and 68,000 were left when the run was ended, 86 s after the overload |

So the first aim is met and the second is not. That tail is no lack of cores: new transactions meanwhile took a few milliseconds. By reading only, it comes from the allowance. A sender's next nonce that the pool had no room for gets in only within that,
and the resends of its later nonces, which the pool has and which wait for it, use the allowance up. That proved right, and is [fixed](#the-tail-of-a-backlog).

A tester tried the fix of the tail on real processes, with four cores that the client shared. The hosts were paused for 3 to 6 s while one client sent chains of nonces on WebSockets. It sent again at once after "unknown", and a second after a refusal.
Each row is one run. No receipt was for another transaction or out of its sender's order, and nothing behind a gap ran. The four tests in `shed_test.go` fail with the fix taken out.

| Senders × nonces | Order | Gateways | Time-out | `waiting` | After the pause |
|---|---|---|---|---|---|
| 100 × 400 | shuffled | 1 | 0.5 s | default | all had receipts within 5 s |
| 20 × 2,000 | shuffled | 3 | 0.2 s | default | within 5 s |
| 200 × 1,000 | in order | 1 | 2 s | default | in 14 s |
| 200 × 1,000 | shuffled | 1 | 2 s | default | in 22 s |
| 100 × 1,000 | in order | 2 | 1 s | 20,000 | in 8 s |
| 100 × 1,000 | shuffled | 1 | 1 s | 20,000 | **8 to 14 receipts a second**, in two runs, and no more after 85 s. It was 3 a second before the fix, and 19 with a time-out of 30 s |
| 100 × 1,000 | shuffled | 3, any for a resend | 1 s | 20,000 | **160 a second** |

So shuffled chains of five times the room stood nearly still. That has been [traced since](#chains-that-come-out-of-order). Most calls were put off, and most refusals were for want of room behind an earlier nonce.
The first two runs also had 4,000 transactions behind real gaps. It took 24 s until each had been told "nonce too high", as it did before the fix, since a refusal that falls while its resend is put off reaches nobody.

### The chains again

A tester sent shuffled chains of 4,000 to 18,000 transactions, each at random through one of two IP addresses and two or three gateways, with `waiting` at 600 to 1,500. Half called a hot contract. The hosts were paused for the first 4 s.
About half or more of the transactions that were refused, and had had no other answer, were given up for a rival with the same nonce. So one that ran after all would have kept its rival out. The rest were sent again, which takes the way past the signature's check.
In three of the four runs leaders were killed or paused during the drain. In the last, a quarter of the calls had a time-out of 1.5 s, so 6,500 answers were "unknown" or "saved".

All 46,000 nonces got receipts, in 6 to 49 s a run, with the right hash and sender and in order. None of the 63,164 that were given up ran. That a forged signature can't use a remembered sender was only read: the gateway hashes the bytes itself.
The three tests in `shuffled_test.go` passed ten times, and fail with both halves taken out.
