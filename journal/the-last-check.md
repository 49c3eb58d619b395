# The last check

A reviewer who wrote none of the code set the brief, the README, the manual and the changelog beside those of the third release, `48af630c`. This compares documents, and not behaviour.
The IDs are those of [the judge's list](../lab/promises/promises.md), which has every promise of the brief. An [earlier check](check-of-the-faster-design.md) ran the scenarios on a build from the middle of this work.

## New

| For | Promises |
|---|---|
| Senders | EIP-7702 (S9), deadlines (S11), replacement (S12), refusals that say whether they are final, `weft_status` |
| Readers | The stream of transactions (E8), proofs of receipts (H10, H12), addresses' lists (H11), streamed replies and tracers in JavaScript (R10), `txpool_` (X8) |
| Teams | Vouchers (T7) |
| Operators | Healing and drains (K19), splits and balances (K20), imports (K21), uploads and `--until` (K22), full disks (K23), joining machines (X7) |

## Stronger

| ID | The third release | Now |
|---|---|---|
| K8 | One machine computed a receipt, and hosts compared afterwards | Two have computed it before a client gets it |
| P1 | A hash could be given for an attempt that proved void | A hash means that the position is final |
| B7 | The newest block could still take transactions | It has ended |
| K2 | A recovery needed a backup | Surviving folders will do |
| L14 | A leader handed over if its disk hung, or it was cut off | Also if it freezes or loses its time to neighbours |
| X2, X4 | A cut-off node answered a revoked certificate, and the ops port named teams | Neither |

Fifteen known issues are gone: 4, 108, 120, 147, 175, 177, 266, 313, 400, 409, 414, 415, 452, 503 and 531. Several are mended by [a question to the operator](asking-the-operator.md) in place of a guess. What is left of 177 is 565.

## Weaker, and the changelog said so

| ID | Now | What users gain |
|---|---|---|
| K6 | This upgrade stops every node. The third release had promised that adjacent releases run together | Version 4's rules and formats |
| S3 | A resend with `eth_sendRawTransaction` can get "already known", and not the first answer | A second, equal payment no longer reports success without being made |
| S8 | A saved transaction without an outcome gets error 4 after 8 s, and not its hash | Acknowledgements come in the real order |
| S3 | A resend whose block has been dropped gets error 8 | It used to be "unknown" for ever |
| B7 | `eth_blockNumber` and the like wait up to 100 ms | A search from the next block misses nothing |
| L7, B3 | The log waits for the operator after a loss of power without NTP, and after each reboot of an only sequencer | No lost transaction and no wrong time there |
| L1 | A receipt takes one more round trip, and two machines that differ wait for a third | K8 |
| L4 | Steady calls are first come, first served only at each gateway | They skip the lane |
| R7 | `msg.sender == tx.origin` no longer means that the caller has no code | EIP-7702 |
| X2, X4 | Keys need TLS, teams' metrics a token, and commands without a leader `ca.key` | Stolen keys and certificates are worth less |
| K2 | A recovery confirms a position only with a surviving store or `--first-recovery`. `--history 0` is refused | No false confirmation, and no new network with bug 33 |

## Weaker, and the changelog was silent

The manual said each of these. The changelog now does too.

| ID | Now | What users gain |
|---|---|---|
| L4, L5 | In an overload, what has waited for 15 s is refused even if there is room, if its client has over 64 waiting | A few hundred expensive calls no longer make a minute's queue |
| P5 | With 1,200 hosts, a chain that a dead lane has left in a group that is down is recomputed at 25 entries a second | [Hosts no longer swamp each other](hosts-without-settlements.md) |
| L4 | A client that uses more gateways gets more of an overloaded steady contract | As above: such calls skip the lane |
| S8 | While a gateway is down, even a first send can be told "already known" (bug 549) | As for S3 |
| | The operators' table has about twice the memory for gateways, lanes and busy hosts, at 30,000 tx/s against 25,000 | The rate. There was no upgrade step |
| K23 | A network whose hosts are within the new reserve refuses growth as soon as it is upgraded | A group no longer stops on a full disk. There was no upgrade step |

One line about this release, on contracts that become busy all at once, stood in the second release's section, and has been moved.

**Gone, with nothing gained:** the README no longer says that a pause of the pool's group at 25,000 tx/s gets nothing refused and drains in 11 s, or how long 20 GB take to rebuild, and it has no run of ten minutes.
Those were measurements of earlier builds, and [the results](../docs/results.md) say what has been measured since.

## Known issues

The README, the manual's page and the marked tests have the same 54 bugs, and none of them is listed as fixed. Seven are new: 368, 371, 379, 532, 549, 552 and 565. 581 and 582 were added afterwards.
[Bug 517](bug-517-waits-that-were-not-traced.md) is open, and has neither a test nor a row, as in the third release. The README reaches it only through its link to the testers' leads.

## Each addition, and its scenario

There are 75 scenarios, 27 of them new. By their recorded costs they take 5,587 s, or 12 minutes in eight shares of four cores.

| Addition | Scenario |
|---|---|
| Two runs for each receipt, shared runs, steady calls, nonces that go ahead | All. `crowds` counts the short path, shards and loops. `torrents` has long chains |
| Forerunners | `forerunners` and `heal`. In the others, relays or sequencers do that work |
| Several lanes | `shared-lanes` |
| Deadlines and replacement | `deadlines` |
| EIP-7702, proofs, addresses' lists, flat traces, "already known", the newest block | All |
| The stream of transactions | `streams` |
| Vouchers | `vouchers` |
| Forwarding | `forwarding` |
| The brake, and fetches from the fastest replica | `slow-hosts`, which needs a `-workload` to bring the brake on |
| Leaving a slow relay | `slow-relays` |
| Handing over a slow leader or lane | `sick`, `freezes`, `halved` |
| Shedding in an overload | `overload`, `surge` |
| Questions after a loss of power | `blackouts`, `doubtful-blackouts` |
| Healing, drains, `weft restart` | `heal`, `drain`, `broken-disk`, `upkeep` |
| Splits, balances, full disks | `regroup`, `upkeep`, `full-disks` |
| Uploads, `--until`, a recovery without a backup | `uploads`, `no-backup` |
| Imports | `import` |

These have **no scenario**, and only tests of their own:

- A machine that computes wrongly, and the wait for a third. `TestPlantedWrongRuns` and the simulation have those.
- The upgrade from the third release's real binary, which `lab/upgrade` has. The scenario `upgrade` goes to a made-up release.
- A lane whose machine loses its time in short stops. `halved` strikes only the leader.
- `weft_status`, `weft_hotKeys`, `txpool_`, `trace_filter`, token transfers, streamed replies, tracers in JavaScript and `erc7562Tracer`.
- A sponsor's paying for EIP-7702 wallets.
- `weft join`, `--first-block`, `weft verify --group`, `weft restore --old` and `weft targets`.
- Keys in the clear, the metrics' token, and commands while the log is down.

## The faults at full rate

`scripts/promises.sh peak-faults` was older than forerunners, shared lanes and a `weft up` that restarts what crashes. It had three holes.

| Hole | Mend |
|---|---|
| It killed the named lane only if that had work. Another lane may now have all of it, and then nothing was killed | It kills the named lane in any case, and later every lane that has been given calls |
| Each machine asked who leads, and killed at once. A machine that was late could kill the successor too | Each looks a second early |
| A node that ended without a panic was restarted, and passed for sound | Any start by `weft up` itself fails the run, as does a quarantine or a fork in a log |

It now also kills one forerunner and then all, and starves a relay and a gateway. These come after the old faults, whose times are unchanged, so the row takes 290 s and not 230.

One rehearsal ran on loopback, on four cores of a busy machine: ten machines, six groups, one history node, `SCALE=0.15` and no `weft bench`. Every promise that it tried was kept, over 16,836 transactions.
At that rate no calls were given to a second lane, so that fault struck nothing.

## The last run

`go run ./lab/promises -strict -seed 40417` ran once at `4b4b937e`. Its 76 scenarios took 14 minutes, eight at a time on four cores each. Little else ran: the cores were 29% idle, and 1.5% stolen.
They had 1,285 faults and 4,446,168 calls, and 1,577,239 receipts were compared. **72 passed, and four failed. No answer was wrong, and nothing was lost.** Of 66 promises, 62 were kept, one was limited and three were broken.

| Scenario | Verdict | Cause |
|---|---|---|
| `gateways` | L1 `LIMITED`: 90 polls | [Bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md). Three filters had a poll under way at a gateway as it was cut off or paused. Their polls elsewhere failed for as long as that lasted |
| `pairs` | L1 `LIMITED`: 4 polls | Bug 155: one filter, for 3 s, as a gateway went deaf |
| `overload` | L5 `BROKEN`: neither flood had drained after 45 s | [Bug 582](bug-582-hedged-sends-are-never-refused.md), which is newly traced. The third release has it too, but drained in 39 and 33 s in one run on a quieter machine |
| `surge` | L5 `BROKEN`: the flood had not drained after 100 s. S5: gaps were refused after 60 s. S4: 1,340 sends were open when the check gave up | Bug 582 |

`drain`, `torrents`, `freezes` and `braked`, which had failed or had no verdict on crowded cores, passed. `braked` took 88 s, against a recorded 35. One pass does not show that their earlier failures came from the crowding.

**A changed test, read again.** `TestARecoveryGivesALostTeamsNumberToNoOtherTeam` now reads its counter before the backup, so that the snapshot has the call. In CI the snapshot had come before that call, and the recovery had rightly refused.
It is as strict: it passed three runs of three, and failed all three, at its last check, when the recovery ignored the snapshots' owners.

## On separate machines

`4b4b937e` ran the faults at full rate once, on 400 groups and 304 cores, beside [30,000 tx/s of `peak`](the-targets-runs.md#the-last-runs). The judge had 750,030 calls, and compared 147,639 receipts. **No answer was wrong, and nothing was lost.** The kill of lanes with families struck nothing.

One promise was broken. **S5:** two nonce gaps, of 462 checks, were refused only after 10 and 22 s. Both were sent in the recorder's first eight seconds, before any fault, while the other load's set-up was still under way.
A gateway waits longer for a gap while anybody has a backlog, as that set-up may have had, and the judge knew nothing of it. That is from reading the code: the record was too large to keep, and we did not run it again.

## After the last change

[Bug 583](bug-583-the-oldest-upload-was-removed.md) was fixed after both runs, in the backup's code alone. Its author ran `uploads`, `restore` and `no-backup` again, with `-strict -seed 40418`, beside builds and other tests.
The first two passed. `no-backup` had S5 `LIMITED`: one gap was refused after 11.6 s, while the judge found the machine too busy. Nobody else has read that fix.
