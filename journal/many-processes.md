# Many processes on one machine

All figures are from one 32-core machine that was busy with other work, one run each.

## Garbage collection
A busy gateway has a small heap and makes garbage quickly, so Go's default collects it many times a second. A large fixed
`GOGC` or a ballast would cure that, and would also let each of 1,200 idle hosts grow. So after each collection a node
sets `GOGC` to leave room for two seconds of its present rate of allocation, within a bound for its role.

`hot-pool`, 2,000 tx/s for 8 s, on 4 groups, with setup and checks:

| | collections, `GOGC=100` | paced | CPU s, `GOGC=100` | paced | MB, `GOGC=100` | paced |
|---|---|---|---|---|---|---|
| gateway | 124 | 14 | 26.2 | 19.7 | 92 | 291 |
| one host | 25 | 9 | 5.2 | 3.8 | 61 | 81 |

The clients' p99 was worse in the paced run, 40 ms against 20. The machine's other load was not held equal, so this
shows fewer collections and nothing about latency.

## 400 groups
`weft dev --groups 400 --relays 3` was ready in 7.8 s. An idle host took 0.28% of a core and 44 MB resident (45 at most), of which 9 MB is its own and the
rest the shared binary. A host limits its `GOMAXPROCS` itself, from the cluster file, so that this also holds under systemd.
[What a quiet host costs](quiet-hosts.md) came later.

**It did not bear load.** At commit 6e1c48f, `hot-pool` at 1,000 tx/s from a cold start fell behind in the first second and never recovered. A smaller
case did the same, 80 groups on 4 cores at 400 tx/s: after a few seconds the 240 hosts had 8,231 connections, had asked
for 9,173 results and recomputed 2,936 entries, and spent 35% of their time in TLS handshakes. The likely loop: a first call to a
host waits for a handshake, outlasts the caller's patience, and so causes more first calls and recomputation.
Short handshakes (Ed25519, X25519 only) were not enough. [Taking call results out of the mesh](call-results.md) was.

## Ports
A port from the kernel can be taken by an outgoing connection while its node is down, which is just when a fault test needs
it. A loopback address for each network would work only on Linux. So ports come from below the ephemeral range, in blocks
that are held by binding one UDP port: no lock file, and nothing to clean up after a kill.

## Who stops the nodes
A pipe that closes with the launcher cannot stop a paused node. Linux's parent-death signal can, so every node, even one
restarted from another terminal, is the launcher's child. A node that crashes is not restarted: that would hide the crash from tests.
