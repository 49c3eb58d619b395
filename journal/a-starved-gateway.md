# A starved gateway

## The problem
40,000 tx/s of `peak` on ten gateways [failed in its third minute](forerunners-on-separate-machines.md#ten-minutes-and-the-other-loads). Two gateways lost half their time and kept their clients, while eight were half idle.
That is not only those clients' trouble: a sender's later nonces wait at the other gateways.

One machine shows the same. With one of three gateways on half a core, 7,181 transactions waited there for a core, and 7,342 at the other two for a nonce.

## The options
| | |
|---|---|
| Fail `/readyz`, or answer 503 or 429 | It moves no WebSocket, and a refusal costs the client its place. If all gateways are overloaded, a balancer has none left. Not built |
| A balancer that goes by open requests | It needs nothing of Weft, so the manual advises it, and bench has `--balance least-outstanding`. It too moves no WebSocket |
| A peer checks only the signature | That is 16% of a gateway's time, for two more hops on the slow machine. Not built |
| **A peer takes the whole send** | Reading the request and writing the receipt are about a tenth of the profile. The rest moves |

## How it works
The first gateway counts the call and checks the key. The other takes the send as if the client had come there, so its queues, quotas and refusals need no new rule.

- **The signal is the wait for a core,** from a transaction's arrival to its first run, and how late a timer wakes. Clients with slow runs are left out, so their floods stay where they are.
- **It begins** after half a second at 10 ms, and only towards peers that are under 10 ms and clearly faster. The share rises by an eighth in each 50 ms, and falls by a sixteenth of that. No question is asked while a gateway is well.
- **The hash chooses,** so a resend as a rule meets its original, with no table.
- **A send is taken back** if its peer fails, or has not said for half a second that it is well. The peer may still run it. So the first gateway then turns any refusal into "unknown", unless the nonce is used or the deadline has passed (P4).
- **The first gateway still answers for it** when others ask about copies. Otherwise nobody would own up to a send that is between the two.
- **A peer that has been paused** asks about refused copies before it takes a send, as it does for a client's own. The first form did not, so a send that had been taken back, and whose resend had been refused, ran when the peer woke. A second reader found that.

## Figures
`peak` at 8,000 tx/s for 12 s (10 s in the last three rows), on 20 cores of a shared machine: three gateways, four groups, `--rtt 2ms`. The harm begins in the third second. Each row is one run, and every receipt was right.

| One gateway | Build and balance | Carried | p50; p99, ms |
|---|---|---|---|
| shares one core with a busy loop | Before, in turn | 5,622 | 964; 5,118 |
| | The same, with [the choice of replicas](the-fastest-replica.md) | 7,135 | 88; 1,614 |
| | That, with `least-outstanding` | all | 26; 130 |
| | **Forwarding,** in turn | all | 27; 209 |
| | Again | all | 23; 756 |
| is stopped for 30 ms in every 60 | Before, in turn | all | 28; 142 |
| | **Forwarding** | all | 28; 99 |
| | No forwarding, with `least-outstanding` | all | 24; 91 |

The machine's other work varied, so the first two rows may differ for that alone. A wrong guess: that stops would show the failure. A gateway with cores to spare makes up for each at once.
The 756 ms were the first two seconds of the harm; later seconds had 89 to 250. A balancer does better than forwarding, since it needs no half second, and spares the slow machine the sockets too.

**On 400 groups** (`fbd92292`, one run up to 40,000 tx/s), the gateway that lost most time forwarded 37,162 of about 125,000 sends, and three others 6,948, 1,176 and 28. The other six forwarded none, and none was taken back.
55,000 tx/s were then carried for 15 s. There was no run without forwarding on those machines, so its own gain there is unknown.

The scenario `overload` of the promises breaks L5 on four cores, with forwarding and at `6679d5ed` alike. Beside other tests it broke L4 too; 0.2% of the sends had been forwarded.

## What it does not do
- A forwarded transaction is at another gateway. So `txpool_content` and a lookup by hash don't show it at the first, rivals meet only as between gateways, and a sender's burst is spread.
- A peer that is well but can't reach one group keeps those sends, as it does its own clients'.
- A large receipt is fetched by both gateways. If its client leaves first, the peer's fetch is charged to nobody.
- Reads are not forwarded.
