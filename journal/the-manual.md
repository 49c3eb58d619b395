# The manual: rewritten for a newcomer, and then tried

## The problem

The first release had 79,800 words in `docs/` and its changelog. Its README had 4,456, of which 3,022 were a table of 41 open bugs.
Each fix had added a clause to the sentence that described its mechanism. So the pages were complete, and hard to use: the step that an operator needed stood between
timers and corner cases, and nouns had been shortened to "one" and "that". Three of the largest pages were records of past work, and no manual at all.

The test that we set: a reader who has only the new pages can run a network, replace a disk, and explain a swap across groups.
The rule for cutting: a reason, limit, format or procedure that still holds moves to a page or to the code.

## What moved where

| From | To |
|---|---|
| `docs/bugs.md` (15,306 words), `docs/review.md` (13,559) and `docs/results.md` (4,133) | The journal, whole: [bugs](bugs.md), [reviews](review.md) and [results](results-of-the-first-release.md). `docs/results.md` keeps a summary |
| The README's table of bugs | [Known issues](../docs/known-issues.md), by reader. What follows from the fault model became a [limit of the promises](../docs/promises.md#limits-of-the-promises) |
| The README's table of failures | [The promises](../docs/promises.md#what-may-fail) |
| The operator's guide, from "Watching" on | [Monitoring](../docs/monitoring.md) and [changing nodes](../docs/nodes.md) |
| The architecture's paused groups, overload and admission control | [A page of their own](../docs/overload.md) |
| How the promises are checked, and the simulation | [Testing](../docs/testing.md) |
| Timers and thresholds that no user can act on | Out of the manual, and left to the constants in the code |

That left about 29,000 words in `docs/`, and 825 in the README.

## The trial

The trial followed the pages on real processes, with seven loopback addresses as machines: the README's walk-through, `weft init`, `weft up`, a team, `bench`, `verify` and a backup.
It then replaced disks, a sequencer and a host, restored a group that had lost every disk, recovered the whole network from the backup and one relay, and replaced the operator's certificate.
Every procedure worked, and `weft verify` found no mismatch after the restore or the recovery. The systemd steps were checked only against the units that `weft init` writes.

All the faults were in the pages:

| Kind | What |
|---|---|
| False | "`weft status` exits with 1 if it lists a problem". It does so only for a severe problem or a node that is down. The old sentence was right, and shortening broke it |
| False | Two examples of `weft node replace` put a second sequencer on a machine of the guide's own layout, which is refused |
| False | "Nodes listen on every interface": not at a loopback address, which is what makes a rehearsal on one machine possible |
| Had to be guessed | Replacing a disk was one sentence, with a `/readyz` whose port no page showed how to find |
| Had to be guessed | How to start an added node on a machine that runs others, while the command waits; which files `--cluster` needs on another machine; whose key `--funder-key` is |
| Alarming | The backup that precedes a group's restore fails, since the group has no host. The page no longer said that this is expected |
| Undefined | *Retention*, *zone*, *cluster file*, *store*, *prune*, *gap*, *record*, *verdict*, and the roles themselves in the operator's guide |
| Two meanings | *Log*, *key*, *batch*, *trace*, *credit*, *store* and *pool*. Most of the second meanings are Ethereum's, so the glossary lists them |
| Missing from the swap | Where a host gets the values of other groups, and why a witness can't be arbitrarily old |

## What was restored

A comparison with the old pages found these, which still hold and which a user needs:

- **Operators:** `weft certs` makes a revoked certificate if `operator.serial` is missing. `anonymous` is changed like any team. Moving the lane. Damaged snapshots. Restoring on empty folders after a repeated recovery.
  Which segments may be deleted from a full store. The order in which to start archive hosts. Seven metrics.
- **Developers:** searching from the block that `eth_blockNumber` names, and not from the next. What -32000 means to a filter. `eth_fillTransaction`. What counts as a deployment. Rindexer's setting for old blocks.
- **The promises:** that a group's outage can slow busy contracts elsewhere, and that a loss of power counts as a reboot.

## What we learned

Shortening broke sentences mostly by dropping a condition, as with the exit status. Reading the new page did not show that, but running it beside the old page did.
Names survived well: a script looked up the manual's metrics, alerts, flags and quoted messages in the source and on a running network, and found none that was wrong.
The old manual had no procedure for a disk either. Its authors knew that there was nothing to do, and a newcomer does not.

## After forerunners

The manual had grown to 45,216 words by `wc -w`, and is now near 43,000. Most of the cut was what something else already says:

| Cut | Where it is |
|---|---|
| The tables of packages, and of admission's rules by file | The links in the architecture's steps, and package comments |
| Thirteen rows of metrics | Each metric's own description |
| The commands of `cluster.sh` | Its usage |
| Each workload's gas, keys and critical path | [The workloads' page](real-workloads.md#what-a-transaction-costs) here |
| Remarks on earlier releases, on eight pages | One table in `docs/upgrades.md` |

Following a swap with the old architecture page alone failed in four places. The picture had no forerunners. Of the steps, only a check of signatures and the hosts' sharing led anywhere, and the rest had to be matched with a table at the page's end.
The relay's part and the host's store were in neither. And the way ended at the hosts, without history. The page also sent every hot swap to the lane, though most skip it.

A second newcomer followed the new page, with only the glossary, and read the longer files by their comments. Ten of the fifteen steps led straight to their code: eight of the quiet pool's nine, and two of the hot pool's six.
The hot pool's steps 1, 4, 5 and 6 had no link, and the check of a digest in "Store" was in none of that step's files. All now have links. Six statements were wrong or incomplete:

| The page said | The code |
|---|---|
| The gateway hands a request to one of its shards | It may forward the request to another gateway |
| A host tells only what two machines have computed | It tells its replicas its own run at once, and they check that against the settlement |
| Forerunners read from the leader | At most three do, and the linked file did not choose the source |
| A heavy entry's second run is any other node's | Forerunners are asked too |
| The lane submits its chain in order | Unrelated attempts pass one that waits for a witness |
| A steady call that comes too soon is tried again | It goes to the lane if it is still over one nonce from its turn |

The test of links finds a file that has gone, but not a sentence that has become false.
