# What a receipt waits for its second run

**Problem.** With forerunners, `hot-pool` at 2,000 tx/s went from a p50 of 12.9 ms to 15.9, and from a p99 of 25 to 32. On 400 groups at 45,000 tx/s, the median from order to outcome went from 2 ms to 13.

Forerunner nodes have since come to [read the leader](second-runs-beside-slow-machines.md), and no relay.

**The floor** is one round trip. A finisher hears of its position one trip after the leader has saved it, its question takes another, and the answer a third.
So a forerunner has two trips in which to get the entry and run it. A follower has the entry after one.

## Where it went

The log reached a forerunner by long polls, with one request open: the relay's of a follower, and the forerunner's of the relay. A batch that came just after a reply waited for the next request.
On separate machines, the relay and the forerunner each made only 150 requests a second. So a turn took 6.7 ms, a batch waited half of that at each of two hops, and then came in a burst with two others.
A carried forerunner asked the first relay on the list, although its own process is one.

## Choice

- **[A stream](../internal/platform/logstream/logstream.go).** A reader that has caught up keeps eight requests open, and the relay answers each with what follows the reply before. Relays and forerunners use it. Anything unusual ends the stream, and the old call takes over.
- **A carried forerunner reads its own process's relay.** `--rtt` no longer delays a node's calls to itself, which no real link does.

The mean wait of a question at the forerunner, in ms, on the fake clock with trips of 2 ms and a payment each millisecond (`TestAForerunnerHasEachEntryAsSoonAsTheLinksAllow`):

| The forerunner | reads a sequencer | reads a relay | is carried by a relay |
|---|---|---|---|
| The floor | 0 | 2 | 0 |
| **Now** | **0.0** | **2.0** | **0.1** |
| Without the relay's stream | 0.0 | 3.9 | 2.1 |
| Without the forerunner's stream | 2.0 | 4.1 | 0.1 |
| Without reading its own relay | 0.0 | 2.0 | 2.0 |

On real processes: `hot-pool` at 2,000 tx/s for 5 s, with 8 groups and `--rtt 2ms`, and every receipt right. Two networks ran at a time, on 16 cores each, in three rounds. Other tenants took cores in the first and the third. All in ms:

| | From order to outcome: p50 | p90 | The client's p50 | p99 |
|---|---|---|---|---|
| `48af630c`, with one run | 0.1; 0.1; 0.1 | 0.5; 0.4; 0.6 | 15.0; 14.3; 18.7 | 29; 32; 37 |
| Two carried forerunners, as before | 3.4; 3.3; 3.3 | 6.6; 6.0; 6.4 | 18.5; 15.9; 18.5 | 40; 32; 39 |
| **Now** | 3.0; 3.0; 3.1 | 3.9; 3.8; 4.0 | 16.3; 15.5; 20.0 | 35; 33; 43 |
| `48af630c`, with a relay | 0.2; 0.1; 0.2 | 0.7; 0.5; 0.7 | 17.3; 15.1; 17.5 | 39; 34; 35 |
| Three forerunners behind a relay, as before | 6.2; 6.0; 7.5 | 10.1; 7.9; 14.3 | 21.4; 19.6; 30.0 | 40; 39; 64 |
| **Now** | 5.3; 5.0; 6.0 | 7.5; 7.4; 9.8 | 19.2; 17.5; 26.8 | 40; 38; 51 |

The first two columns come from buckets that double, so 3.0 and 3.9 say only that nearly all took 2 to 4. Of the client's figures, only those of networks that ran side by side compare well: the first and third rows, and the last two.
**With carried forerunners, a client's p50 is now 1.2 to 1.3 ms above that of one run,** and its p99 1 to 7. Behind a relay the streams gained 2.1 to 3.2 ms at p50. Nothing was measured on separate machines.

## When a forerunner fails

`peak` at 12,000 tx/s for 6 s, with three forerunners, three relays and 32 cores. Each fault went on throughout its run, and the runs followed each other on one network. They are single runs, and every receipt was right.

| One forerunner is | From order to outcome: p50; p99, ms | The client's p50; p99 |
|---|---|---|
| well | 6.2; 17.7 | 26; 113 |
| frozen for 60 ms in each 300 | 6.4; 15.8 | 27; 83 |
| frozen for 1.5 s in each 3 | 6.2; 15.8 | 25; 73 |
| killed, and started a second later, again and again | 6.3; 15.8 | 24; 70 |

None of these shows in the step that waits for forerunners. The client's p99 fell from run to run, probably as the network grew warm, and was over 100 ms only in the first, which had no fault.
Every run also had a second whose p99 was 240 to 470 ms. Its cause lies outside this step, and was not traced.

At 4,000 tx/s on 20 shared cores, the client's p99 was 59 ms with no fault, 43 while one forerunner was restarted every few seconds, and 41 while one of the three relays was frozen for 60 ms in each 300.

## Not chosen

| Option | Why not |
|---|---|
| A request for each single batch, several at once | The relay would keep no state. But the reader could take only so many batches in a round trip, and would need a second way for bursts |
| The relay calls its readers | It needs connections the other way, subscriptions that lapse, and a window. Open requests are that window |
| Forerunners read followers, and no relay | It saves a trip. But each reader takes 530 bytes an entry, and the followers' links are already the limit near 125,000 tx/s |
| A finisher asks by the transaction's hash, before it has a position | It would save the question's trip, but only where the forerunner reads a sequencer. Behind a relay, the entry comes later than the question anyway |

**What it costs.** Under load, a relay that freezes is left after 20 ms, and not 15: the stream waits first, and then the old call, which is what marks it as lagging.
