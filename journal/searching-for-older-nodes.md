# Searching for older nodes on a large network

Before a node converts an earlier release's folder, it makes sure that no node of that release still answers (`awaitOlderNodes`). At first each node asked all the others, once a second.

## The problem

With 150 hosts that was 22,800 dials to hosts, so with 1,200 it would be 1.4 million, each with a handshake. It also put the rule itself at risk:
all of a search's answers had one second together, and a late answer counts as none.

## The options

| | |
|---|---|
| Ask only some nodes | It weakens the rule |
| Take any node that has converted as proof | That node's search may be old, and an older node may have been started since |
| Have waiting nodes answer each other | They would have to serve calls before their folders are checked |
| **The sequencers search for the others** | Chosen, and the only one that was built |

- A sequencer searches for itself, as before. Any other node pings the sequencers, and waits if one of them is older. Otherwise, if most of them answer, it asks one to search.
- Callers share a search, but only one that began after their call arrived. The answer counts only if the sequencer's list has the caller's names.
- A search has 128 answers open at once, and each has a second of its own.
- Without their word, a node searches for itself, first at a random time and then once in an eighth of a second for each node on its list. That is 150 s with 1,200 nodes. So each node is asked about eight times a second, whatever the size.

| 150 hosts start after the sequencers, on the fake clock | Dials to hosts |
|---|---|
| Before | 22,800 |
| Now | 1,350 |

No larger network was run.

**What differs.** An older node that a host can reach, and the answering sequencer can't, no longer holds that host back, unless it is a sequencer itself.
Most sequencers have then converted their folders, or have new ones, so the way back was closed already.

**At first any one sequencer's word counted.** One that was cut off from the last older node converted its own folder, which a wipe would have undone. But it then had every host convert too,
while the other sequencers and the hosts themselves could still reach that node. In `TestOneSequencerThatMissesAnOlderNodeSpeaksForNobody` six nodes converted, and now one does. The majority costs nothing, since no network runs without it.

**Tests.** `go test ./internal/platform/node -run 'Search|OldFolder|SpeaksForNobody'`.
