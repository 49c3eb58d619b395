# An overloaded pool, and a long outage

Both end the same way: far more arrives than can be let in, and the cost of saying no is what sinks the gateway.

## The problem

At three times its best rate the pool kept 6 to 14% of it, and the others waited over 20 s. The [gate](gate.md) did its job, and kept the
excess out of the log. But a transaction reaches the gate only with claims, so each was checked (50 µs) and predicted (150 µs, twice if it waited) first.

All figures here are single runs of `scripts/faults.sh overload` or its command, on 20 cores that also run the generator: `hot-pool` at 5,000 tx/s,
and 65,000 more swaps a second for 10 s. Alone, the pool ran 21,900 a second there, and used 18 of the 20 cores for that.

| Option | The pool, tx/s | The others' worst second, p99 | Others refused |
|---|---|---|---|
| the gate alone | 3,000 | over 20 s | 1,862 |
| wait before the prediction, after the signature | 6,700 | over 20 s | 110 |
| wait before the signature | 5,800 | 13 s | 55 |
| and open early, divert those already inside, and learn better | 11,100 and 12,000 | 377 and 329 ms | 0 |
| and shrink the window when the others slow down (kept) | 9,700 | 177 ms | 0 |

The last step is a trade: on a machine with no core to spare, what the others gain the pool loses. We chose the others, because they are what is promised.
[The results](first-core-results.md#faults-on-one-machine) have the final figures.

## Knowing the excess without running it

The excess has to be told from the rest by its bytes. The address that it calls is no help: every swap goes through one router.
A **lobby** learns *likenesses* from the predictions that did need the congested keys: the function, and the words of calldata that never changed.

- *Wrong guess: keep only the words that never change.* The two directions of a swap differ in both tokens, so the likeness became "any swap".
- *Wrong guess: never drop a word that names a contract which the call uses.* One swap in ten names a referrer. Each got a likeness of its own, and 10% leaked in.
- *Kept:* a call that has one of a likeness's addresses in another place starts a new likeness. Any other difference widens it.

A likeness can still be too wide, for example if a pool is chosen by a small number. So one call in 256 is predicted anyway, and if that needs none of the keys the likeness
is given up, which leaves the gate alone to cope. The worst that a wrong one does is delay, or tell a client to try again.

## When to open

*Wrong guess: when a line at the gate is long.* In the first 400 ms no line formed, because prediction was the bottleneck. By then 7,000 transactions were
late, the others among them, and the backlog's turns stayed at their floor for 12 s. Now a lobby also opens when turns are running out and four fifths of the last 128 predictions
write the same keys. Whatever looks like excess and is already inside goes back to the lobby at its next turn.

**A lobby that opens without need does harm**, because it slows its contract for the others' sake, and with it every sender of that contract.

- With two thirds of 64 predictions, a cold start at 18,000 tx/s had p99 380 to 1,700 ms, against mostly 180 to 480 without lobbies. We take it that a popular fee account passed that mark by chance. With the stricter
  rule none opened in nine such runs, though on a quieter machine.
- A line of 512 opened lobbies in every cold start at 400 groups, and 28,000 tx/s never caught up. With 4,096, or a second of work, it did in three seconds.

**Bounds must count work.** An independent review flooded a contract whose call takes 25 ms. A few hundred of those are a minute's backlog, and their predictions alone took every core.
Now a slow function's predictions get half the cores, and a lobby holds 20 s of work. *Wrong guess:* turning calls away at a slow line of the gate. By then they have been predicted.

A gateway that restarted in such a flood did not know yet which function was slow, and starved for 35 s. So one call of an unknown function is now predicted ahead of the rest (`cab7aac`). That costs a cold start a little.
The p99 of three alternating runs, without it and with it, in ms:

| | Without | With |
|---|---|---|
| `hot-pool`, 15,000 tx/s for 6 s | 101, 59, 66 | 72, 82, 49 |
| `steady`, 10,000 contracts, 12,000 tx/s for 5 s | 37, 32, 28 | 39, 55, 33 |
| `dynamic`, 4,000 tx/s for 4 s | 48, 57, 53 | 55, 54, 243 |

## Saying no without being wrong

A duplicate must get the original's answer, so nothing is refused for want of room before the log has been asked. Questions go in batches.

- With a sender, the leader is asked for its nonce: one lookup in a map.
- In a lobby there is no sender yet, so a relay is asked for the hash. That was a search of each of eight eras on disk, which by our estimate costs more than the signature that
  it saves. A Bloom filter in memory, 2 bytes a transaction, now answers for nearly all. After a restart it covers only new eras, and the rest are searched.
- We considered answering "unknown", which is always true. But clients rightly send those again at once.

## A long outage

Past the bound, clients sent each refused transaction again every second: 19 million resends in ten minutes, each checked and predicted. And each later nonce of a refused
sender waited a minute for the gap, being predicted at every probe. The gateway filled up, and refused healthy traffic.

The first fix (`08cfbd8`) remembered refused *senders* and turned them away at once. It could refuse a duplicate, and was taken back. Now:

- The memory is of *hashes*. It saves the signature and the prediction, and the log is still asked each time.
- What was refused comes back as backlog, and only while there is room. That is what the first fix lacked after the group's return.
- A gap is probed by asking for the nonce, without a turn or a prediction. When room is short it is borne for a second, not a minute.

The fee contract's group down for 80 s at 5,000 tx/s, one gateway, a million senders; one run each:

| | The others' worst second, during; after | Others refused |
|---|---|---|
| before (16 cores) | 49 s | 14 |
| `08cfbd8` (16 cores) | 700 ms; 37 s | 0 |
| now (20 cores), with 2.8 million resends | 25 ms; 122 ms | 0 |

### Ten minutes

A cold group, two gateways, one run each. The generator resends every refused transaction each second, and by the end 2 million are owed.

| | Cores | The others' worst second while down; after | Others refused | Resends |
|---|---|---|---|---|
| as above | 12 | 120 s; about as long | 625 | 29 million |
| a resend is put off for up to 8 s while there is no room; who has only stumbled goes before the outage's backlog | 18 | 127 ms; 27 s | 34 | 8.7 million |
| a refused sender's later nonces count as backlog too | 18 | 74 ms; 6.4 s | 27 | |
| a sender that has stumbled is not turned away for 10 s (`7345462`) | 20 | 64 ms; 7.3 s, and 26 s in one second | 1 | 9.6 million |

The drain still misses its target. The backlog is let in until a tenth of the prompt turns take 40 ms, which on a full machine leaves the others at 200 to 700 ms.
That does not explain the 20 s that are ten times worse. They began about 20 s after the return in the last two runs, and we did not find their cause.
