# A stream that keeps up

**The problem.** An exchange must see every deposit, also one that a contract makes without an event. A trial with real clients could follow call traces at 3,700 tx/s
and changes of state at 1,700, and the latter not at all from history. Filters lose a reply that is lost on its way (bug 86), and a subscription to logs can't resume.
The goal was one consumer at 50,000 tx/s that misses and repeats nothing while gateways are killed.

**The answer** is `eth_subscribe("transactions", {after, addresses})`, in package `gateway/stream`.

## Where the outcomes come from

Nobody keeps a whole outcome for long. The log has the entry, its inputs and the outcome's digest, but no events. A host keeps the events and only its own group's writes.
History keeps the events and inputs, and no writes. A forerunner has everything, for five seconds.

| Option | Why not, or why |
|---|---|
| Merge the hosts' stored results, as the subscription to logs does | Not built. Thousands of addresses touch all 400 groups, so each round is 400 calls, each event travels once for each participant, and a group that is down needs a second mechanism. It has nothing for history |
| Store the writes in history | Not built. It makes every segment larger and the writer slower though nobody subscribes, and the three releases' segments would still need runs |
| Always run at the gateway | One way for all ages, at 18 to 27 µs of the gateway's time a swap. That is over a core at 50,000 tx/s, taken from sends |
| **A forerunner's outcome if it has the settlement's digest, and otherwise a run at the gateway** | Chosen. A reader that keeps up causes no run, and one that is behind needs no host |

So "nothing is run again" holds only within five seconds of the head. A relay or a history node gives a *stretch*: the next settled entries with their settlements, up to 1,024 positions or four transactions' worth of gas.
Gas bounds both the events' bytes and the runs' time. A settlement without a digest, as the first three releases wrote, gets a second machine's run.
One without inputs, as when a call follows its contract's creation at once, has them read from the hosts or history.

## Pull, not push

The subscription to logs pushes into a queue, and closes a reader that is slow. A stream's state is one position, so a slow reader only falls behind, and so does one over its quota.
Each message names the positions that it covers, which makes a gap visible to the client. Streams share pages, so a gateway fetches and encodes each transaction once.

A first sketch charged runs to the client's account of one core. That would have capped catching up at about the rate of the log, so a reader that once fell five seconds behind would never return.
Runs have half of the gateway's cores instead, and a client has at most four of the eight pages that are being made.

## Measurements

`lab/follower` is one consumer in Go, which parses each transaction's position. `hot-pool`, 4 groups, `--rtt 2ms`; a swap is 2.3 KB of JSON. **The machine was shared, with a load of 45 to 58 on 32 cores,** which explains the spread.
The consumer and all nodes had four cores together, so runs had two.

| Reading | tx/s, each run |
|---|---|
| 100,000 old transactions from a relay, all run again | 53,000; 54,700; and on another network 42,700; 54,900; 76,100 |
| The same, with 100,000 addresses that select none | 81,900; 44,900 |
| 100,000 from history | 27,200; 37,200; 44,100 |
| The same, with 100,000 addresses | 46,000 |
| One transaction; a thousand | 11 to 14 ms; 62 to 112 ms, with the connection |

In the profile of those runs the EVM has 52% of the gateway's time, the JSON 14%, and unpacking the stretch 8%.

**Live, 50,000 tx/s was not shown:** the network here could not carry it. Offered that on 20 shared cores, it carried about 15,500, and the consumer followed at that rate, 3,700 positions behind the log's end, with every outcome from a forerunner.
Beside that overload, it caught up 120,000 positions at 30,000 and 39,300 tx/s.
Offered 20,000, the network carried that, and the consumer followed 19,900, ending 1,100 positions behind. Its gateway did nothing else, and took 0.63 of a core.
The live way by itself, which is the last 40,000 positions of that run with every outcome from a forerunner, gave **69,300 and 65,100 tx/s** at two gateways.

The scenario `streams` kills every gateway twice under about 70 tx/s, and compares each transaction with its receipt and each change with go-ethereum's replay. No gateway was killed at the high rates.
Once each, its followers also came through the faults of `move` and of `history`. The stored networks of all three releases stream as their blocks have it.

Without a subscriber no goroutine runs and no message is sent, which `TestStreamsShareTheirPagesAndNobodyAsksOnceAllAreClosed` holds. No step of a transaction was changed.

## What it does not do

- A gateway with any stream takes the whole log from a relay and a forerunner, whatever the addresses: a deposit address shows only in a topic. Streams at dozens of gateways would load the forerunners, which receipts wait for. That was not measured.
- A position does not name its log. So each message [now does](bug-670-a-stream-resumed-on-another-log.md).
