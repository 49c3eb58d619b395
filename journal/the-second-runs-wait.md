# What a receipt waits for its second run

**Problem.** With forerunners, `hot-pool` at 2,000 tx/s went from a p50 of 12.9 ms to 15.9, and from a p99 of 25 to 32. On 400 groups at 45,000 tx/s, the median from order to outcome went from 2 ms to 13.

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

## Not chosen

| Option | Why not |
|---|---|
| A request for each single batch, several at once | The relay would keep no state. But the reader could take only so many batches in a round trip, and would need a second way for bursts |
| The relay calls its readers | It needs connections the other way, subscriptions that lapse, and a window. Open requests are that window |
| Forerunners read followers, and no relay | It saves a trip. But each reader takes 530 bytes an entry, and the followers' links are already the limit near 125,000 tx/s |
| A finisher asks by the transaction's hash, before it has a position | It would save the question's trip, but only where the forerunner reads a sequencer. Behind a relay, the entry comes later than the question anyway |

**What it costs.** A relay that freezes is left after two patiences, which is 30 ms under load, and not after one: the stream's, and then the old call's, which is what marks it as lagging.
