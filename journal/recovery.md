# Bringing back a whole network

**The problem.** Operators were told to keep backups in case most sequencers lost their disks, but a backup held only hosts' state. An outside
check also showed the worse half: a backup did not know its log. With every disk wiped and one group restored, that group followed the new log from the
same position, and an old transaction ran twice while status said healthy.

## Where the nonces come from

The sequencers remember nonces, code, placements and moves. They must come back as of the very position at which the hosts do, and that can only be
the end of history: nothing else survives with every entry's inputs.

| Option | Why, or why not |
|---|---|
| Copy a sequencer's snapshot | It is never at history's end, and Raft's records, which would roll it forward, are not kept. Relays would need a second copy of the same facts |
| Copy a relay's archive | It has nonces, code and placements, but also a whole retention of the log, and no moves under way |
| Read all of history at the restore | No new file, but up to 800 GB for each day of the network's life, at the worst moment, and impossible once history is dropped |
| **Sum history up as it comes, into a ledger** | Chosen. One file seeds both a sequencer and its relay. It repeats a little of the rules, so a test holds it to them |

The price is that a backup must have read what is dropped. Teams and the list of nodes are in no entry, so the backup asks the leader for them. The first version
rebuilt the teams from the list that gateways get. That lost who had paid for which contract's storage, so it now takes their part of the snapshot whole.

## A new log, with the old past

The recovered log gives the lost positions a second meaning, so it must not keep the old name. `weft recover` draws a new one, and makes the backup and
history's store over to it. After that, restoring a host is the same code as for one group, and the same backup goes on, with its ledger. A new backup
could not, if history had been dropped. New certificates keep old nodes out; the name keeps out old folders that are given new certificates.

A sequencer is seeded only while history still ends where the recovery left it. Otherwise an operator who repeated the restore a week later would take the log back under its own name.

An old history node that is cut off from the operator may still reach the bucket. A second label stops it within a round, so `recover` adds that label,
waits, and only then looks where history ends. A node that is frozen in the middle of a write and can't be reached could still add one segment later. Changing the bucket's keys rules that out.

## What would have gone wrong

- **A snapshot is usually further than history,** by up to a minute, and a store can't go back. Keeping only the newest would have left nothing to restore from.
  Keeping also the newest within history is not enough either: with snapshots more frequent than segments, none would live until history reached it.
- **A saved transaction may have only void attempts** at the end of history. Dropping it would break P1 before the position that was named. It goes back among the unsettled, and a gateway adopts it.
- **A move's cursor** is in no entry. Its phase is, and a phase can start over.
- **The first ledger looked each code up in history by its hash.** Each look-up hashes a whole block's code, and a hostile client brings thousands in one.
  In `weft-lab chaos --seed 3 --rounds 20 --retention 10s` one round of the backup took 38 s, so the relays had pruned what followed it. The ledger now reads each segment once:
  for that history 0.2 s of a core, where it was 6 s.

**Measured** once, on one busy machine: 23 nodes were killed at 1,500 tx/s, with a backup every 10 s and a segment every 7.5 s. `weft recover` took 0.3 s and reached
position 114,614, about 4 s before the end. Restoring all nodes, one after another, took 7 s, and `weft verify` 9 s. Nothing was measured at a large size.

## Verifying from history

`weft verify` reads segments through the calls by which history nodes copy them, so it needs no keys to the store. It prefers relays, whose settlements it can check too.
Hosts prune old state while a long replay runs, so it makes further passes until one is short.

## Revoking the operator

A list of revoked certificates would need the old one at hand, and a thief could put the owner's on it. Instead the serial numbers grow, and a call revokes all
below the caller's own. Only the authority's key can make a higher one.
