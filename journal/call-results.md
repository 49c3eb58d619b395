# How call results travel

## The problem

With 8 groups, 25,000 tx/s of `hot-pool` held on 14 machines (p99 64 ms). The same machines carried 16,000 with 32 groups. With 100 groups
they carried next to nothing of 15,000 and never recovered, and each machine had 15,000 connections.

Until then every host that did not run an entry asked another for its outcome: about ten calls for each transaction, between any two
groups. Among 8 groups those share packets. Among 100 each is a packet and a wake-up of its own, and the first is a TLS handshake. Handshakes made
peers look silent, so hosts dialled others and recomputed, fetching 512 entries at a time.

## Options

| | Verdict |
|---|---|
| Route each call through a relay | Our own earlier plan. Not built: it removes the handshakes, but doubles the packets and puts them on a few machines. |
| The lead pushes whole outcomes to the relays | Not built. On paper 16 KB more for each transaction out of the relays, and a second way for data to travel. |
| A relay runs every contended entry, and delivers it with its inputs | Not built. No chain would ever cross the network, but one machine would execute most of the traffic, which is what Weft exists to avoid. |
| **The settlement carries the inputs** | Built (`29bab80`). The gateway already notes each verdict in the log, and every host already follows the log. No new connection and hardly a new packet. |

What makes it work is that almost nobody is in a hurry. Of the ten or so hosts that run an entry, a client waits for one. The others can
have the inputs 6 ms or 300 ms later, unless a read or a later entry comes first; then they ask the lead.

It brought back "every participant runs the entry" ([trade-offs.md](trade-offs.md)). That had lost because twelve hosts each had to keep up with the hot
chain, from a cold start. Now only one has to.

## What each step gave

Single runs of `hot-pool` from a cold start, 10 to 15 s, on 8-core virtual machines. The machines were added to on the way, so compare only within a row.

| Step | Groups, machines for hosts, tx/s offered | Before | After |
|---|---|---|---|
| inputs in the settlement | 32, 6, 25,000 | carried 16,200; hosts sent 21,400 B/tx | carried 20,000; 2,700 B/tx |
| | 100, 6, 15,000 | never recovered | carried 7,400, and drained |
| quiet hosts rest up to 350 ms, and [no goroutines or hand-over](gateway.md) | 400, 16, 15,000 | carried 12,000; hosts took 5,600 µs/tx | p99 127 ms, 25 after 2 s; 2,700 µs/tx |
| outputs in the settlement; a sender's chain kept off busy keys; rationed races; backlog by due time | 400, 16 then 20, 25,000 | carried 12,900; once 231,000 entries recomputed | p99 about 40 ms after the first seconds; none recomputed |

## What we got wrong

- **Inputs alone were not enough.** Once the network lagged, witnesses were old, so leads needed inputs from long-finished entries of any
  group, and the handshakes came back. Settlements now carry outputs too, and the relay hands a lead those that it needs.
- **Every time-out is an amplifier.** Hosts gave up waiting for a settlement after a second: 1,200 of them then asked the one slow lead. Gateways
  asked a second host after 15 ms: that woke the hosts that stand by. The first is now 3 s, and the second is rationed to about twenty races a second.
- **Direct calls to the pool were not the main stall.** We had said so from a model. Sampling what the lead's 60th unfinished entry really waited for,
  in a backlog at 400 groups, gave: a sender's previous attempt in another group 55%, nothing (it was running) 22%, a low slot of another group's contract (the pool's or
  an app's) 15%, the rest 8%. A backlog is full of senders with several transactions. Now an attempt on a busy key is not chained to one from elsewhere.
  So the rule that a group executes only its own entries did not have to bend. But with that stall gone, direct calls *are* the main one: 7 of 10 samples, when 400 groups
  on noisy machines carried only 21,000 tx/s. A gate twice as loose changed nothing. Next we would have the leader admit such entries in convoys, so that several share one round trip.
- **The first machines misled us.** They had a round trip of 3 to 9 ms and lost up to 45% of their CPU time. The code that collapsed there at 15,000 tx/s
  held 25,000 with 8 groups on machines with a round trip of 1 ms.

- **Urging one writer at a time.** A lane reads what its last batch wrote, in many entries that the tokens' groups were holding. Each was a round trip to the lead, and the order
  book's p99 went from 39 to 110 ms. We noticed only because every workload was measured again. Now a request urges all its writers at once (`85ad1d7`): 30 to 42 ms.

## What it costs

- The log is larger: outputs and inputs add a few hundred bytes to a contended entry.
- Each of some nine hosts runs the entry, where before three did. A quiet host does that on cold caches, at several times a busy one's cost.
- A host trusts the logged inputs of *other* groups' keys, as it trusts witnesses. For keys whose writer it runs itself it waits for its own
  result, unless urged, so replicas still compute their state independently. `weft verify` checks the logged inputs against the oracle.

## A burst still sank it

`hot-pool` then held for ten minutes on 400 groups. The next run began with the load generator standing still for two seconds, and **the 50,000 transactions
that followed at once stopped the network for good**: no receipts after 40 s, and a sequencer killed at 16 GB. We made that burst a test, by pausing the generator.

| | After the burst |
|---|---|
| as it was | Hosts asked relays for entries 30,000 times a second each: every need had a retry loop of its own, and a relay had no bound on open calls. |
| one fetch at a time for each host; bounds on open calls and on a gateway's attempts in the log (`eed18bd`) | No crash, and it ended by itself, but it carried 1,000 to 6,000 tx/s meanwhile, and recomputed 1.1 million entries. |
| and the three below (`103f96b`) | It drained at 34,000 to 39,000 tx/s, in 5 s, and recomputed 360. |

- **An epidemic.** A host that stood by began to lead as soon as anybody asked it anything. It then asked other groups, lost patience, and woke theirs. Counting calls by
  method showed it: hosts that should have stood by made 2.8 million of 4.3 million. Now such a host starts only what it is asked for.
- **Time-outs stretch** when live nodes answer pings late. We had tried that before and dropped it, because the mesh sank the network either way.
- **A burst is a backlog.** 9,000 predictions at once only made each take longer than any time-out. There are a quarter as many turns now, and whoever waits long for one joins the backlog.

These three were not measured apart. And with little headroom a burst still does not drain: in one run, whose gateways' tunnels were at their limit of packets, about 22,000 of 25,000 tx/s
were carried for four minutes, until we ended it. Fetching ahead fewer hot keys (`bba6bd2`) was our answer, along with more gateways; we did not repeat that run.
