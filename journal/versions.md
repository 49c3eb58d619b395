# Versions, forks and upgrades

**The problem.** Raft replicates records, and each sequencer derives the stamped batches for itself. Nothing compared the results, so
changing `busyHeat` from 12 to 13 and restarting one sequencer at a time would have given hosts two logs. No format had a version
either: what did not decode counted as damage, and a newer host set a healthy store aside.

## Catching a fork

| Option | Why not, or why |
|---|---|
| Replicate batches, and not records | No fork is possible, but the leader must apply before it proposes, and undo that when it is deposed. It also moves all the rules' work in front of the commit |
| Hand out a batch only once a quorum has the same hash | Prevents what the chosen way only detects, for one more round trip on every transaction |
| Compare at relays only | A relay stays with one source, so two logs could live side by side until a failover |
| **Each record names the leader's newest batch and hash; relays check each batch's parent** | Chosen. No message and no wait is added. A follower knows within a round trip, but may have handed out those few batches |

The hash is xxHash64 of the encoded batch, like outcomes' digests: nodes don't lie. It costs 460 to 540 ns for an entry the size of a
swap (`BenchmarkSeal`, on a machine with a load of 46), about 1.3% of the applier's core at 25,000 tx/s. SHA-256 was not measured.

A gain that was not planned: the records in the Raft log hold the old binary's hashes, so a new binary is checked against them while it
replays at its start. With the rehearsal's change of rules applied without waiting for the switch, the first upgraded sequencer stopped
at batch 61, among its own old records.

A forked node first simply exited. Then status could say only "no answer", and a supervisor would restart it in a loop. It now stays up and answers `Health` alone.

## The golden log

Eight constants of `order` were changed one at a time, each by 2 to 8%. The stored log of 1,200 records caught six. It can't afford to
reach `maxMoves` and `maxPending` (nor `generationKeys`, a million), so a second test lists the package's constants. It also trips on
constants that are no rules; recording again is cheap.

## Keeping an old binary out

The first plan was a check in each role: the host on each entry, the gateway on each head. A gateway learns positions from several kinds of
reply, and one missed check is a wrong receipt. Instead each connection begins with the versions that both ends know, and a sequencer or relay that has
anything under new rules refuses callers that lack them, before a call and again before its reply. So the poll before a switch only
protects availability: a node that goes back just after it has answered is harmless.

ALPN would have carried the wire's version for nothing, but its failure is a TLS alert that names neither side's versions.

The switch is a command, and does not follow by itself when the last node is upgraded, as it does in CockroachDB by default. That is the moment at which
an operator first sees the new release carry all the load, and most wants a way back.

## Marking formats

A key inside Pebble comes too late: opening may already rewrite files, and a Pebble that is too old fails in a way that looks like damage.
A file's content can have a bit flipped, and is then neither known nor unknown. So the mark is the name of an empty file. A folder
without one is taken as the oldest format and not refused, because a crash in the middle of deleting a folder leaves just that. Folders from
before there were versions are refused by the node's label instead.

## Removed nodes

Revocation lists would need the authority's key at each removal, and their own way to every node. The list of nodes has one already, so servers
admit the names on it. Two holes remained, found by reading: a removed name that is added again revives its old certificate, so names are now never
reused; and a gateway that was down during a removal starts with its old list, while it believes other gateways about a transaction's
sender. It now admits none until it has heard from a relay. One that is cut off from every relay still has its old list.

## EIP-3607

Reading the sender's code would put the sender's group into every transaction, against P5. Checking only the genesis
misses the collision that the EIP is about. Barring an address when the log sees a witness of its code is exact, but misses a contract that nobody has called.
The sequencer now gives the last nonce to each address whose code an entry claims to write. The check is the nonce check; the cost is one row for each contract.
