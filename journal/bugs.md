# Bugs found

## Numbered bugs

Each one's page has its cause, its fix and its tests. There is no bug 165: it turned out to be 160.

| Bug | What happened | Now |
|---|---|---|
| [1](bug-01-copies-spread-damage.md) | A rebuild copied its source's damage | fixed |
| [2](bug-02-ready-before-the-log.md) | A sequencer was ready before its relay had the log | fixed |
| [3](bug-03-a-stopping-sequencer-drops-values.md) | A stopping sequencer dropped values at random, and went on with later ones | fixed |
| [4](bug-04-an-old-disk-leads-a-second-log.md) | One old disk, from before sequencers were added, led a second log | fixed |
| [5](bug-05-an-empty-disk-founds-a-second-log.md) | One empty disk founded a second log | fixed |
| [6](bug-06-a-log-that-has-gone-back-is-continued.md) | A log that had gone back was continued | fixed |
| [7](bug-07-a-survey-adds-up-stale-reports.md) | The survey added up stale reports, and a committed record was overwritten | fixed |
| [8](bug-08-pruning-after-the-store-is-lost.md) | Relays pruned the last copy after history had lost its store | fixed |
| [9](bug-09-pruning-over-damage.md) | Relays pruned over a damaged segment | fixed |
| [10](bug-10-replace-removes-the-last-history.md) | `weft node replace` removed the last copy of history | fixed |
| [11](bug-11-scrub-ends-at-a-bad-sector.md) | History's scrub ended at the first read error | fixed |
| [12](bug-12-dev-resumes-on-an-empty-store.md) | `weft dev` resumed on a new, empty history store | fixed |
| [13](bug-13-sequencers-seeded-twice.md) | Sequencers were seeded twice under one name | fixed |
| [14](bug-14-an-index-of-lost-blocks.md) | An old index hid a recovered log's blocks | fixed |
| [15](bug-15-a-late-segment-of-the-old-log.md) | A late segment of the old log passed the recovery's fence | fixed |
| [16](bug-16-recovery-ignores-survivors.md) | A recovery lost transactions that survivors held | fixed |
| [17](bug-17-a-backup-without-history.md) | A backup succeeded without history | fixed |
| [18](bug-18-a-new-group-blocks-recovery.md) | A new group made the network unrecoverable | fixed |
| [19](bug-19-no-backup-after-a-gap.md) | After one gap in history, no backup could recover the network | fixed |
| [20](bug-20-recover-leaves-things-worse.md) | A recovery that was interrupted, failed or was repeated left things worse | fixed |
| [21](bug-21-logs-after-a-move.md) | `eth_getLogs` of the latest block lacked the events after a move | fixed |
| [22](bug-22-an-old-list-of-nodes.md) | A node kept an old list of nodes while its first relay was cut off | fixed |
| [23](bug-23-filters-skip-events.md) | Filters skipped events | fixed |
| [24](bug-24-filters-repeat-and-vanish.md) | Filters repeated events, and were "not found", while their keepers ran | fixed |
| [25](bug-25-an-old-genesis-nonce.md) | A genesis account's old nonce turned into 1 | fixed |
| [26](bug-26-arguments-that-were-ignored.md) | Calls ignored arguments, gave overridden code a wrong nonce, and mixed two blocks | fixed |
| [27](bug-27-status-and-verify-pass-unchecked.md) | `weft status` and `weft verify` passed for what they had not checked | fixed |
| [28](bug-28-a-spared-entry-raises-an-alarm.md) | A host with an old disk raised the alarm that a settlement differs | fixed |
| [29](bug-29-a-refusal-after-unknown.md) | After "unknown", a refused transaction can still run | open for a copy that is in a proxy or on its way to the log, and for gateways that restart or do not hear each other |
| [30](bug-30-the-headers-bloom.md) | A header's bloom says that its block has no logs | fixed |
| [31](bug-31-a-group-returns-after-the-retention.md) | A group that was down for longer than the retention never came back | fixed |
| [32](bug-32-a-recomputation-that-cannot-finish.md) | A group that came back said that it was ready, and stood still | fixed |
| [33](bug-33-a-stranded-host-turns-to-history.md) | A group stayed down although a host had its disk, and history had every entry | fixed, but for a network that still runs without history, which the status warns: [known issue](../docs/known-issues.md) |
| [34](bug-34-a-group-on-other-machines.md) | A group that returned on other machines was never used again | fixed |
| [35](bug-35-missing-blob-file.md) | One missing blob file crashed a node at every start | fixed |
| [36](bug-36-a-group-that-answers-only-pings.md) | A group that answered only pings blocked transactions that did not touch it | fixed |
| [37](bug-37-a-group-whose-disks-hang.md) | A group whose disks hung stopped others, and nobody suspected it | fixed |
| [38](bug-38-a-leader-whose-disk-hangs.md) | A leader whose disk hung stopped the network, and such a sequencer was called ready | fixed |
| [39](bug-39-copy-from-a-hanging-disk.md) | A copy waited for ever for a source whose disk hung | fixed |
| [40](bug-40-a-lane-that-has-lost-some-links.md) | A lane that had lost only some of its links held up every hot contract | fixed |
| [41](bug-41-events-of-a-group-that-is-cut-off.md) | A group that was cut off from the log stopped everybody's logs and subscriptions | fixed |
| [42](bug-42-receipts-passing-into-history.md) | Receipts that were passing into history waited for a group that was down | fixed |
| [43](bug-43-a-stalled-store-stops-sealing.md) | One stalled reply of the store stopped all sealing | fixed |
| [44](bug-44-a-cut-off-node-keeps-the-lead.md) | A history node that was cut off from the relays kept the healthy one from sealing | fixed |
| [45](bug-45-a-duplicate-waits-for-history.md) | A new transaction at two gateways waited for history | fixed |
| [46](bug-46-a-full-leader-keeps-the-lead.md) | A leader with a nearly full disk kept the lead, and refused everything | fixed |
| [47](bug-47-a-move-fills-the-sequencers-disks.md) | A move ignored that the log was full | fixed |
| [48](bug-48-leader-with-a-gap.md) | A leader whose relay had a gap stranded its follower | fixed |
| [49](bug-49-a-majority-waits-for-a-dead-sequencer.md) | A majority of sequencers with whole disks waited for a dead one for ever | narrowed: [known issue](../docs/known-issues.md) |
| [50](bug-50-a-distant-log.md) | Far from the log, no transaction that read `block.number` ran for minutes | fixed |
| [51](bug-51-a-log-that-becomes-slower.md) | When the log became slower, gateways stopped for a hundred times the delay | fixed |
| [52](bug-52-waiting-sends-kept-their-bytes.md) | Requests that waited for a group used up their client's bytes | fixed |
| [53](bug-53-parked-on-old-state.md) | A transaction was parked for a group that it would no longer touch | fixed |
| [54](bug-54-parked-rivals.md) | Sixteen parked rivals kept out the one that avoids the group | fixed |
| [55](bug-55-latest-is-not-pruned.md) | A call at `latest` was told "pruned" | fixed |
| [56](bug-56-an-interrupted-node-add.md) | An interrupted `weft node add` could not be run again | fixed |
| [57](bug-57-a-move-to-a-group-that-is-lost.md) | A move could not be cancelled if its new group was lost for good | fixed |
| [58](bug-58-upgrades-and-history.md) | Upgrades and history | fixed |
| [59](bug-59-one-transaction-freezes-the-lane.md) | One saved transaction froze the lane, and never ran | [known issue](../docs/known-issues.md) |
| [60](bug-60-late-runs-stop-the-lane.md) | A burst of dear calls that read `block.number` stopped the lane | fixed |
| [61](bug-61-late-runs-never-drain.md) | A burst of long calls that read `block.number` never drained at a gateway | fixed |
| [62](bug-62-a-misled-quota.md) | A quota was asked only about the first prediction | fixed |
| [63](bug-63-a-gateways-memory.md) | One client took a gateway to gigabytes | fixed |
| [64](bug-64-a-backlog-in-bounded-memory.md) | Small transactions took gigabytes on every host of a group that caught up | fixed |
| [65](bug-65-old-nonces.md) | Asking for an old nonce stopped the sequencers | fixed |
| [66](bug-66-keys-that-share-a-tag.md) | A client could make two keys share a tag | fixed |
| [67](bug-67-many-waits-for-one-transaction.md) | Many waits for one transaction froze a gateway | fixed |
| [68](bug-68-calls-that-need-no-witness.md) | Nothing held back calls that need no witness | fixed |
| [69](bug-69-sponsor-of-anothers-contract.md) | A team became the sponsor of another team's contract | fixed |
| [70](bug-70-subscriptions-that-match-nothing.md) | Subscriptions that matched nothing starved everybody's events | fixed |
| [71](bug-71-traces-wait-for-others.md) | Two clients held up everybody's traces and full blocks | fixed |
| [72](bug-72-resends-feed-an-overload.md) | Resends feed an overload | [known issue](../docs/known-issues.md) |
| [73](bug-73-no-chain-id.md) | A transaction without a chain ID ran, and `weft init` took the dev network's ID | fixed |
| [74](bug-74-a-lowered-quota.md) | A lowered quota stopped a team for minutes | fixed |
| [75](bug-75-a-panic-in-a-trace.md) | A panic in a block's trace would have ended the gateway | fixed, for predictions too; for a saved entry, a [known issue](../docs/known-issues.md) |
| [76](bug-76-tests-that-fail-by-chance.md) | Five tests failed by chance on busy cores | fixed |
| [77](bug-77-checks-that-miss.md) | A planted bug was not caught, and two tests of the pool skip | fixed |
| [78](bug-78-a-dev-network-could-not-found-its-log.md) | A dev network whose cluster file was written beforehand could not found its log | fixed |
| [79](bug-79-a-lost-branch-passed-unseen.md) | The proof of a lost branch passed while history was down, or was taken for a fork | fixed |
| [80](bug-80-a-gateway-is-ready-without-a-log.md) | A gateway or a lane said that it was ready while the log had stopped | fixed |
| [81](bug-81-a-leader-that-can-save-no-snapshot.md) | A leader that could save no snapshot kept the lead, and refused everything | fixed |
| [82](bug-82-a-leader-that-no-gateway-reaches.md) | A leader that reached the other sequencers, but no gateway, kept the lead | fixed |
| [83](bug-83-a-scrub-misses-files.md) | A scrub could miss files, and so forget known damage | fixed |
| [84](bug-84-a-slow-reply-repeats-events.md) | A filter's events came twice if a gateway failed while its reply was slow | fixed |
| [85](bug-85-subscriptions-that-end-together.md) | Subscriptions that ended together stopped everybody's events | fixed |
| [86](bug-86-a-reply-that-is-lost.md) | A filter can't know whether its last reply arrived | open for a reply that is lost beyond a proxy, or in its last round trip: no fix is possible for that |
| [87](bug-87-a-stake-taken-out-of-turn.md) | Under a quota, a burst that signed much gas crawled | fixed |
| [88](bug-88-a-removed-gateways-witness.md) | A lane used a removed gateway's false witness for others' transactions | fixed |
| [89](bug-89-history-ready-on-an-empty-disk.md) | A history node on an empty disk was ready before it had a copy | fixed |
| [90](bug-90-a-restart-drops-filters.md) | A rolling restart of gateways lost filters that were in use | fixed |
| [91](bug-91-a-block-that-fits-in-no-reply.md) | One block with many logs stops Ponder and Subsquid | fixed over HTTP; several full blocks on a WebSocket are a [known issue](../docs/known-issues.md) |
| [92](bug-92-a-code-on-which-viem-drops-its-filter.md) | A starting gateway's error made viem drop its filter | fixed |
| [93](bug-93-pages-of-a-large-move.md) | After a large move, nobody could read that part of the log | fixed |
| [94](bug-94-a-founder-dies-before-its-first-write.md) | A founder that died before its first write left the new log waiting for ever | fixed |
| [95](bug-95-a-host-panics-in-a-page-of-slots.md) | A host panicked while it read a page of slots | fixed |
| [96](bug-96-a-log-goes-on-unheard.md) | A log that has gone back goes on while no node that knows better can be heard | narrowed: [known issue](../docs/known-issues.md) |
| [97](bug-97-a-stale-collector-percentage.md) | A jump of the live heap multiplied a node's garbage | fixed |
| [98](bug-98-waiting-reads-shut-out-others.md) | Reads that waited for a group shut out their client's other calls | fixed |
| [99](bug-99-a-new-accounts-nonce.md) | A new wallet could not send while the group of its address was down | fixed |
| [100](bug-100-a-poll-too-large-for-viem.md) | A filter with a large backlog never moved again for viem | fixed |
| [101](bug-101-a-late-survivor-is-ignored.md) | A repeated recovery ignored a survivor that did not lengthen the log | fixed |
| [102](bug-102-a-node-knows-only-removed-sources.md) | A node that knew only removed sequencers waited for ever | fixed |
| [103](bug-103-repeated-offers-are-run-again.md) | A lane ran every repeated offer again, on all its cores | fixed |
| [104](bug-104-a-store-given-up-for-a-history-with-a-gap.md) | A damaged archive host gave up its store although history had a gap | fixed |
| [105](bug-105-a-deposed-leaders-longer-log.md) | A repeated recovery preferred a deposed leader's longer log | fixed |
| [106](bug-106-a-copy-stays-with-a-hanging-source.md) | A copy of history stayed with a source whose reads hang | fixed |
| [107](bug-107-what-no-disk-has.md) | A recovery loses what no surviving disk has | open |
| [108](bug-108-history-keeps-what-it-sealed.md) | History keeps what it sealed before a node was seen to compute wrongly | fixed |
| [109](bug-109-what-no-node-keeps.md) | What no node keeps is an error | [known issue](../docs/known-issues.md) |
| [110](bug-110-the-log-fills-without-history.md) | While history is down or has a gap, the log fills, and at last transactions are refused | [known issue](../docs/known-issues.md) |
| [111](bug-111-a-replay-on-one-core.md) | A host that was built from history got one core, and never caught up with a busy group | fixed |
| [112](bug-112-two-lists-with-one-version.md) | A cluster file that was edited by hand gave two lists of nodes one version | fixed |
| [113](bug-113-a-backup-saves-old-settings.md) | A running backup saved the settings that it had started with | fixed |
| [114](bug-114-a-batch-of-polls-too-large-for-viem.md) | Filters that were polled in one batch never moved again for viem | fixed |
| [115](bug-115-a-slow-read-made-way.md) | A slow read made way for reads that waited for a group | fixed |
| [116](bug-116-a-poll-waits-for-a-dead-gateway.md) | A poll waited for over 5 s after a gateway was killed in one | fixed |
| [117](bug-117-a-memo-that-was-left-behind.md) | A sequencer that had moved and come back was vouched for, and saved transactions were lost | fixed |
| [118](bug-118-giving-up-on-a-known-old-disk.md) | `weft node give-up` let a disk that was known to be old lead | fixed |
| [119](bug-119-an-adopter-that-reaches-no-host.md) | Orphans went only to one gateway, though it reached no host | fixed |
| [120](bug-120-a-brake-on-an-outages-backlog.md) | The brake held up first transactions while a group worked off an outage | [fixed](one-kind-of-admission.md) |
| [121](bug-121-waits-for-a-free-stake.md) | Transactions waited for a stake that was free | fixed |
| [122](bug-122-large-reads-that-wait.md) | Large reads that waited shut out their client's other large reads | fixed |
| [123](bug-123-many-large-requests.md) | One client's many large requests held up all others | fixed |
| [124](bug-124-a-store-given-up-for-read-errors.md) | Read errors at a host's start cost its group's last store | fixed |
| [125](bug-125-an-empty-node-calls-history-lost.md) | An empty history node said that history was lost, while the others had it | fixed |
| [126](bug-126-a-lease-was-broken-after-its-write.md) | A filter's lease was broken after its reply had been written | fixed |
| [127](bug-127-a-far-aim-is-hashed-again.md) | A far aim was worked out again at every block | fixed |
| [128](bug-128-a-wait-for-a-write-gives-up.md) | A wait for a write gave up before a slow host had answered | fixed |
| [129](bug-129-a-store-that-nobody-had-compared.md) | A host answered from a wrong store, because its replicas were slow | fixed |
| [130](bug-130-two-segments-that-hang.md) | Two segments in a row that hang kept later ones from being copied | fixed |
| [131](bug-131-overlapping-polls-close-a-connection.md) | Polls of one filter that overlapped had their connections closed | fixed |
| [132](bug-132-a-majority-moves-and-returns.md) | A majority of sequencers that moves at once, and returns to the disks that it left, vouches for itself | fixed |
| [133](bug-133-a-voter-came-and-went.md) | A sequencer that had moved while a voter came and went was vouched for, and saved transactions were lost | fixed |
| [134](bug-134-an-old-logs-teams.md) | A second recovery went back to an old log's teams | fixed |
| [135](bug-135-a-wait-is-charged-as-work.md) | A wait for history was charged to the client as work | fixed |
| [136](bug-136-damage-among-a-last-stores-keys.md) | One flipped bit among its keys cost a last store | fixed |
| [137](bug-137-batches-that-wait.md) | Batches that wait shut out their client's other large batches | fixed |
| [138](bug-138-old-reads-wait-for-relays.md) | Old reads waited for relays that are behind | fixed |
| [139](bug-139-vouched-for-among-other-voters.md) | A laggard vouched for a sequencer among other voters than it had missed, and saved records were lost | fixed |
| [140](bug-140-a-replay-stops-a-page-short.md) | A replay stopped a page short of a damaged segment | fixed |
| [141](bug-141-a-replay-that-never-arrives.md) | A page of a replay could take longer than its host waits, again and again | fixed |
| [142](bug-142-a-damaged-cluster-file.md) | One flipped bit in a node's cluster file gave wrong answers | fixed |
| [143](bug-143-a-compaction-meets-a-last-stores-damage.md) | A last store whose damage a compaction met was opened again for ever | fixed |
| [144](bug-144-a-missed-receipt-is-free.md) | A huge receipt was free for a client that had stopped waiting | fixed |
| [145](bug-145-accounts-are-not-exact.md) | Charges could be lost or made twice, and can be credited to the wrong team | fixed |
| [146](bug-146-the-first-deployer-sponsors.md) | The first to deploy a shared contract could stop its wallets | fixed |
| [147](bug-147-saved-does-not-fix-the-position.md) | A hash was given for a void attempt, so a later transaction could run first | fixed |
| [148](bug-148-delayed-can-mean-refused.md) | "delayed" can mean refused | [known issue](../docs/known-issues.md) |
| [149](bug-149-others-wait-until-a-stop-is-noticed.md) | Others wait until a group's stop has been noticed | [known issue](../docs/known-issues.md) |
| [150](bug-150-a-missing-nonce.md) | A missing nonce holds up later ones, for up to a minute | [known issue](../docs/known-issues.md) |
| [151](bug-151-removing-gateways-loses-filters.md) | Removing or replacing gateways lost filters that were in use | fixed |
| [152](bug-152-a-void-that-was-pruned.md) | A saved transaction never ran once its void attempt had been pruned | fixed |
| [153](bug-153-a-gap-behind-a-saved-nonce.md) | The nonce after a saved transaction was refused for a gap | fixed |
| [154](bug-154-block-filters-in-a-batch-of-polls.md) | A batch that polled block filters too could be too large for viem | fixed |
| [155](bug-155-a-filter-waits-for-a-silent-gateway.md) | A filter waits for a gateway that went silent as it wrote a reply | [known issue](../docs/known-issues.md) |
| [156](bug-156-many-subscriptions-hold-up-others.md) | One client's thousands of subscriptions held up others' events | [known issue](../docs/known-issues.md) |
| [157](bug-157-many-addresses.md) | A client with many addresses has many shares | [known issue](../docs/known-issues.md) |
| [158](bug-158-each-link-waits-for-a-suspected-lead.md) | Each link of a chain waited for a lead that was known to be down | fixed |
| [159](bug-159-a-damaged-file-of-options.md) | A flipped bit in a file that nothing needs cost a whole store | fixed |
| [160](bug-160-a-bad-disk-and-a-new-list.md) | A change of the list of nodes stopped a node whose disk was full or hung | fixed |
| [161](bug-161-pruned-for-another-block.md) | Relays pruned blocks for which history had others of the same numbers | fixed |
| [162](bug-162-a-lost-label.md) | A history node whose store had lost only its label waited for an operator | fixed |
| [163](bug-163-simulated-empty-blocks.md) | Small simulations of empty blocks stopped a gateway for everybody | fixed |
| [164](bug-164-dev-after-a-change-of-nodes.md) | After `weft node add`, the same `weft dev` command left the network unable to start | fixed |
| [166](bug-166-calls-that-revert-with-much-data.md) | Cheap calls that reverted with much data held up other clients | fixed |
| [167](bug-167-the-end-of-a-quiet-log.md) | On a quiet network, a read at the log's last position needed history | fixed |
| [168](bug-168-a-move-to-distant-hosts.md) | A move never ended if its hosts were far from the leader | fixed in part: [known issue](../docs/known-issues.md) |
| [169](bug-169-a-new-groups-lost-snapshot.md) | A recovery left a new group's lost snapshot in use | fixed |
| [170](bug-170-an-unfinished-snapshot-of-a-lost-log.md) | After a recovery, a backup finished a snapshot of the lost log | fixed |
| [171](bug-171-unfinished-transactions-had-no-bound.md) | Only the gateways bounded what the sequencers hold of unfinished transactions | fixed |
| [172](bug-172-a-large-record-on-slow-links.md) | Over slow links a large record was never saved, and deposed one leader after another | fixed |
| [173](bug-173-a-cut-off-node-keeps-revoked-keys.md) | A node that is cut off keeps revoked keys and the old list of nodes | fixed, but for the log that it exchanges with a removed node: [known issue](../docs/known-issues.md) |
| [174](bug-174-the-authority-cannot-be-revoked.md) | The authority's key can't be revoked | closed without a change of code: rolling restarts replace the authority |
| [175](bug-175-most-clocks-ahead.md) | Once most clocks have been ahead, `block.timestamp` needs 64 times the error to return | fixed |
| [176](bug-176-long-searches-of-a-group-that-is-down.md) | While a group was down, two clients' long searches held up everybody's polls | fixed |
| [177](bug-177-a-node-that-computes-wrongly.md) | A node that computes wrongly answers before it is caught | fixed |
| [178](bug-178-a-refilled-store-had-no-ends.md) | A store that was refilled after a recovery did not know where the old log had ended | fixed |
| [179](bug-179-five-neighbouring-groups-down.md) | With five neighbouring groups down, the first one's outcomes never came | fixed |
| [180](bug-180-a-payment-overtakes-its-funds.md) | A payment that overtook the nonce which funds it was refused | fixed |
| [181](bug-181-a-segment-that-merges-passed-over.md) | A segment that had been damaged was never merged into an index | fixed |
| [182](bug-182-a-survivor-that-cannot-be-looked-at.md) | A recovery passed over a survivor's folder that it could not look at | fixed |
| [183](bug-183-the-last-archive-host.md) | The last archive host was removed although history could build no other | fixed |
| [184](bug-184-the-right-disk-is-back.md) | `weft node give-up` was refused though the right disk was back | fixed |
| [185](bug-185-a-healthy-lane-is-passed.md) | Gateways passed a healthy lane while long chains of nonces drained | fixed |
| [186](bug-186-a-distant-leader-keeps-the-lead.md) | A leader that had become distant kept the lead, and some calls waited for seconds | fixed |
| [187](bug-187-a-reverts-reason-in-a-trace.md) | A revert's reason took a trace past its bound | fixed |
| [188](bug-188-a-backup-with-damaged-settings.md) | A backup believed a damaged cluster file, and the recovered network answered wrongly | fixed |
| [189](bug-189-a-host-that-mistakes-its-own-group.md) | A host that mistook its own group was ready, with another group's state | fixed |
| [190](bug-190-a-store-refilled-under-its-node.md) | A store that was refilled while its node ran got no ends | fixed |
| [191](bug-191-a-backup-copied-over-an-earlier-copy.md) | A recovered backup that was copied over an earlier copy had the lost log's snapshots in use | fixed |
| [192](bug-192-two-archive-hosts-removed-at-once.md) | Two archive hosts that were removed at once each counted on the other | fixed |
| [193](bug-193-a-heavy-call-at-the-end-of-a-quiet-log.md) | A heavy call at the end of a quiet log still needed history | fixed |
| [194](bug-194-every-outcome-waits-for-groups-that-are-down.md) | Every outcome waited again for neighbouring groups that were down | fixed |
| [195](bug-195-a-resend-hides-a-void-orphan.md) | Resends kept a void orphan from running while history was down | fixed |
| [196](bug-196-one-client-fills-the-log.md) | While a group is down, one client can have all new transactions refused | fixed, but a crowded log is slow: [known issue](../docs/known-issues.md) |
| [197](bug-197-a-kill-amid-replacing-records.md) | A kill amid a write that replaced Raft records marked a whole disk as old | fixed |
| [198](bug-198-an-edited-list-arrives-second.md) | A list that was edited by hand replaced the log's if it arrived second | fixed |
| [199](bug-199-a-cut-off-gateways-subscriptions.md) | Subscriptions at a gateway that was cut off stayed open and silent | fixed |
| [200](bug-200-a-flood-of-handshakes.md) | One address's TLS handshakes held up a gateway's other clients | fixed |
| [201](bug-201-receipts-wait-for-searches.md) | Receipts of transactions with much gas waited for their own client's searches | fixed |
| [202](bug-202-a-flipped-version.md) | A flipped digit in one cluster file's version gave every node an old list, for good | fixed |
| [203](bug-203-a-restore-into-the-wrong-group.md) | A restore gave a host another group's state, and the host was ready | fixed |
| [204](bug-204-a-relay-shares-a-hosts-damaged-file.md) | A host in the wrong group was ready, if a relay shared its damaged file | fixed |
| [205](bug-205-verify-with-damaged-settings.md) | `weft verify` believed a damaged cluster file, and blamed healthy hosts | fixed |
| [206](bug-206-a-long-chain-is-blamed-on-the-disk.md) | A host that recomputed a long chain said that its disk may hang | fixed |
| [207](bug-207-a-link-to-nowhere.md) | A recovery took a link to nowhere for an absent folder | fixed |
| [208](bug-208-a-store-that-lost-its-ends.md) | A store that had lost its ends counted the lost log's segments | fixed |
| [209](bug-209-another-recoverys-segments.md) | Segments from another recovery of the same backup counted as history | fixed |
| [210](bug-210-a-subscription-that-hears-no-host.md) | A subscription stayed open and silent at a gateway that heard no host | fixed |
| [211](bug-211-a-lone-slow-leader-keeps-the-lead.md) | A leader whose links alone became slow kept the lead | fixed |
| [212](bug-212-a-slow-gateway-holds-up-polls.md) | A gateway on a slow link holds up polls of filters at the others | [known issue](../docs/known-issues.md) |
| [213](bug-213-a-copy-is-shed-while-its-original-is-at-the-lane.md) | A copy is turned away while its original is at the lane | fixed |
| [214](bug-214-the-disk-is-blamed-as-a-chain-ends.md) | As a long chain ended, the host still said that its disk may hang | fixed |
| [215](bug-215-records-that-nearly-depose-a-leader.md) | Records that nearly deposed one leader excused the next | fixed |
| [216](bug-216-waits-beside-a-flood-after-an-outage.md) | Sends beside a flood wait for seconds on a machine that is short of cores | fixed |
| [217](bug-217-a-wait-for-a-settlement-gives-up.md) | A wait for a settlement gave up while its writer waited for hosts | fixed |
| [218](bug-218-a-change-of-nodes-spreads-a-damaged-file.md) | A change of nodes spread a damaged cluster file | fixed |
| [219](bug-219-a-silent-keeper-knew-of-the-write.md) | A reply came twice, though a keeper had heard that it was written | fixed |
| [220](bug-220-copies-of-uninstalled-filters.md) | An uninstalled filter kept its client's room at a former keeper | fixed |
| [221](bug-221-a-resend-was-not-told.md) | A resend stayed put off after another call had got its receipt | fixed |
| [222](bug-222-forced-or-simultaneous-removals-lose-filters.md) | Removals of gateways that were forced, or made at once, lost filters | fixed |
| [223](bug-223-weft-dev-on-an-old-cluster-file.md) | `weft dev` was never ready on a cluster file from before a change of nodes | fixed |
| [224](bug-224-a-wrong-sides-receipts.md) | A fork's wrong side gave receipts | fixed |
| [225](bug-225-a-dispute-was-left-behind.md) | A copy of history gave a receipt that was known to be disputed | fixed |
| [226](bug-226-an-empty-mount-point.md) | A recovery took an empty mount point for a lost disk | fixed |
| [227](bug-227-a-flipped-group-in-a-backup.md) | A recovery believed a flipped group in the backup's own cluster file | fixed |
| [228](bug-228-a-long-chain-that-history-has.md) | A group that returned recomputed a long chain whose end history had | fixed in part: [known issue](../docs/known-issues.md) |
| [229](bug-229-a-repeated-move-picks-other-ports.md) | `weft node replace NAME NAME --machine M` could not be run again | fixed |
| [230](bug-230-giving-up-a-sequencer-that-no-file-has.md) | A sequencer that the cluster file lacked could not be given up | fixed |
| [231](bug-231-keys-were-not-synced.md) | Keys were not synced, so a loss of power could empty them | fixed |
| [232](bug-232-a-prediction-missed-its-own-gateways-code.md) | A gateway predicted that a contract it had just created had no code | fixed |
| [233](bug-233-a-restarted-relay-counts-all-as-unsealed.md) | Sequencers that restarted while history was away refused every transaction | fixed |
| [234](bug-234-abandoned-handshakes.md) | TLS handshakes that their clients had abandoned were still made and charged | fixed |
| [235](bug-235-a-poll-outlived-its-client.md) | A poll gave its events to a client that had given up on it | fixed |
| [236](bug-236-subsquid-exits.md) | Subsquid exited when its gateway was cut off | fixed |
| [237](bug-237-a-block-with-much-calldata.md) | A block with much calldata had no receipts or traces | fixed |
| [238](bug-238-a-logs-index-in-a-trace.md) | A log's index in a trace was not its `logIndex` | fixed |
| [239](bug-239-a-null-sender.md) | A call with `"from": null` was refused | fixed |
| [240](bug-240-a-minority-of-clocks-moves-the-time.md) | A minority of wrong clocks put `block.timestamp` ahead once other sequencers were away | fixed |
| [241](bug-241-history-in-a-dead-networks-folder.md) | A recovered dev network kept its history in the dead network's folder | fixed |
| [242](bug-242-weft-up-loses-a-removed-node.md) | `weft up` could not stop a removed node once its machine had the new file | fixed |
| [243](bug-243-admitted-before-the-teams-were-read.md) | A starting gateway admitted wallets' transactions before it had read the teams | fixed |
| [244](bug-244-a-lane-that-keeps-stopping.md) | A lane that kept stopping stayed named | fixed |
| [245](bug-245-a-trace-stops-indexers.md) | One cheap transaction stops indexers of call traces | [known issue](../docs/known-issues.md) |
| [246](bug-246-a-system-transaction-waited-for-history.md) | A recent system transaction's lookup waited for history | fixed |
| [247](bug-247-a-price-that-foundry-cannot-read.md) | One signed price kept Foundry from reading its block | fixed |
| [248](bug-248-a-host-ready-beside-a-stale-relay.md) | A host that started beside a cut-off relay said that it was ready | fixed |
| [249](bug-249-a-leader-without-hosts-stalls-moves.md) | A leader that is cut off from a group's hosts alone stalls its moves | fixed |
| [250](bug-250-a-host-took-an-input-from-a-forks-wrong-side.md) | A host took an input from a fork's wrong side | fixed |
| [251](bug-251-a-store-in-a-machines-folder.md) | A recovery passed over the store of history in a machine's folder | fixed |
| [252](bug-252-a-freeze-during-a-reply.md) | A gateway that froze during a reply still gave its events to nobody | fixed |
| [253](bug-253-a-bare-majority-on-slow-links.md) | With a bare majority on slow links, one large transaction stopped the log | fixed |
| [254](bug-254-a-backlog-that-no-poll-gets-through.md) | A filter with a long backlog did not get on while its group was down | fixed |
| [255](bug-255-history-behind-a-link.md) | A repeated recovery kept a dev network's history in an abandoned folder, and did not say so | fixed |
| [256](bug-256-others-waiting-transactions-leave-no-room.md) | Others' transactions that wait for a group left a client no room | fixed |
| [257](bug-257-a-host-ready-after-a-pause.md) | A host that went on after a pause, beside a cut-off relay, said that it was ready | fixed |
| [258](bug-258-pebble-on-a-full-disk.md) | Pebble crashed on a full disk, at each start too, and left a compaction running | fixed |
| [259](bug-259-no-exit-on-a-full-disk.md) | A node on a full disk did not exit on SIGTERM | fixed |
| [260](bug-260-a-slow-clock-revokes-nothing.md) | `weft operator replace` on a slow clock left a lost certificate working, and said that it was revoked | fixed |
| [261](bug-261-remove-without-the-authority.md) | `weft node remove` without `ca.key` failed after it had taken effect | fixed |
| [262](bug-262-recovery-with-the-replicas-of-group-0.md) | `weft recover --machines` gave every group as many hosts as group 0 | fixed |
| [263](bug-263-a-gateway-without-hosts-is-ready.md) | A gateway that was cut off from every host said that it was ready | fixed |
| [264](bug-264-history-not-ready-until-it-seals.md) | History stayed not ready after the log was back | fixed |
| [265](bug-265-access-lists.md) | `eth_createAccessList` listed precompiles, and missed what its own list made the call touch | fixed |
| [266](bug-266-a-recovery-spliced-two-sides.md) | A recovery spliced the two sides of a log that had gone back. [A snapshot now needs a link](bug-266-a-snapshot-needs-a-link.md) | fixed |
| [267](bug-267-lost-and-found.md) | A recovery took a disk's `lost+found` for a node | fixed |
| [268](bug-268-a-poll-behind-a-pile.md) | A poll behind a pile of calls took its events too late | fixed |
| [269](bug-269-damage-that-no-restore-needs.md) | Damage that no restore needs stopped a recovery | fixed |
| [270](bug-270-an-authority-from-an-earlier-log.md) | On a new log with an old folder of certificates, `weft operator replace` revoked nothing, and said that it had | fixed |
| [271](bug-271-a-node-far-behind-says-ready.md) | A host, relay, sequencer or history node that was far behind said that it was ready | fixed |
| [272](bug-272-the-open-block-was-not-announced.md) | A new block filter or `newHeads` subscription passed over the block that was still open | fixed |
| [273](bug-273-a-former-keeper-knew-of-the-write.md) | A reply came twice after gateways were added, though a former keeper had heard that it was written | fixed |
| [274](bug-274-a-drain-dropped-its-sockets.md) | A stopping gateway dropped its WebSockets unanswered if a call outlasted the drain | fixed |
| [275](bug-275-damaged-empty-blocks-in-a-bucket.md) | A damaged segment of empty blocks in a bucket stopped a recovery | fixed |
| [276](bug-276-a-shared-refusal-named-a-team.md) | A refusal for a quota went to other clients too, with the team's name and use | fixed |
| [277](bug-277-a-node-took-its-replicas-folder.md) | A node started on the folder of another of its role, and overwrote it | fixed |
| [278](bug-278-a-stalled-reply-hung-the-backup.md) | One stalled reply of the bucket hung the backup for good | fixed |
| [279](bug-279-a-copy-without-empty-directories.md) | A copy of a backup without its empty directories was refused | fixed |
| [280](bug-280-long-revert-reasons.md) | Long revert reasons made a block's receipts too large for good | fixed |
| [281](bug-281-an-archive-host-copies-no-restored-one.md) | With history dropped, an archive host never copied one that had begun from a backup | fixed |
| [282](bug-282-no-code-after-a-creation-in-the-lane.md) | A gateway predicted that a contract which the lane had just created for it had no code | fixed |
| [283](bug-283-chaos-timed-its-own-judge.md) | `weft-lab chaos` counted its judge's replay against the network's time | fixed |
| [284](bug-284-a-revoked-operator-was-told-that-none-leads.md) | A revoked operator was told that no sequencer leads | fixed |
| [285](bug-285-damage-that-a-change-of-nodes-did-not-compare.md) | A change of nodes took a damaged archive flag or metrics address, or a list that lacked a node | fixed |
| [286](bug-286-the-status-did-not-name-a-crowded-log.md) | `weft status` did not say that the log is crowded | fixed |
| [287](bug-287-the-status-passed-with-nothing-sealed.md) | `weft status` passed while nothing was sealed, if the leader had not heard from history since its start | fixed |
| [288](bug-288-a-backlog-of-dear-calls.md) | A backlog of dear calls on one key takes over 45 s | a [known issue](../docs/known-issues.md) |
| [289](bug-289-a-copy-stopped-the-original.md) | A copy of a network on the same machine stopped the other's log for good | fixed |
| [290](bug-290-a-damaged-last-segment-in-a-bucket.md) | A damaged last segment in a bucket stopped a recovery, though a survivor had its blocks | fixed |
| [291](bug-291-dropped-history-had-a-groups-input.md) | Dropping history could remove an input that a stopped group needed | fixed |
| [292](bug-292-a-full-quota-was-taken-for-damage.md) | A backup took a full quota for damage to its snapshots | fixed |
| [293](bug-293-blockhash-under-an-earlier-number.md) | `BLOCKHASH` was zero in a call whose block number was overridden to an earlier one | fixed |
| [294](bug-294-a-lost-logs-index-misled-the-rule-for-dropping.md) | The rule for dropping history counted a lost log's index | fixed |
| [295](bug-295-failed-copies-used-up-a-hosts-snapshots.md) | Backups onto a full disk used up the snapshots that a host offers | fixed |
| [296](bug-296-an-outvoted-memo-stopped-the-true-log.md) | The memo of an outvoted sequencer stopped the true log | fixed |
| [297](bug-297-a-later-disk-met-an-earlier-memo.md) | A sequencer's old disk from another machine was vouched for among fewer voters | fixed |
| [298](bug-298-polls-starve-on-a-full-socket.md) | Polls fail on a WebSocket that is kept full | [known issue](../docs/known-issues.md) |
| [299](bug-299-the-last-archive-host-left-its-machine.md) | `weft node replace NAME NAME` took the last archive host to another machine unchecked | fixed |
| [300](bug-300-a-working-group-was-called-down.md) | `weft status` called a group down whose hosts worked from a relay and heard no sequencer | fixed |
| [301](bug-301-nodes-could-begin-moves-and-change-teams.md) | A node's certificate could begin a move, and a gateway's or lane's could change teams | fixed |
| [302](bug-302-waits-on-too-few-cores.md) | The check's bounds on waits broke on too few cores | [known issue](../docs/known-issues.md) |
| [303](bug-303-two-archive-hosts-changed-machines-at-once.md) | Two archive hosts that counted on each other could both change machines at once | fixed |
| [304](bug-304-code-was-fetched-one-piece-at-a-time.md) | A transaction that looked at 2,047 contracts' code held up its group's logs for 3.7 s | fixed |
| [305](bug-305-access-lists-differed.md) | `eth_createAccessList` listed new accounts, missed keys, and answered for calls that can't run | fixed |
| [306](bug-306-an-estimate-starved-an-inner-call.md) | With its estimate, a transaction succeeded while an inner call ran out of gas | fixed, but for a flag that is computed only together with a record of the gas: [known issue](../docs/known-issues.md) |
| [307](bug-307-a-tracer-crashed-on-a-guessed-nonce.md) | `prestateTracer` crashed on a creation from a contract at an earlier position | fixed |
| [308](bug-308-code-as-a-revert-reason.md) | A deployment that could not store its code had that code as its `revertReason` | fixed |
| [309](bug-309-unknown-hashes-and-empty-positions.md) | An unknown hash as `fromBlock`, and an empty position, got an answer and no error | fixed |
| [310](bug-310-an-old-copy-laid-over-a-folder.md) | An old copy laid over a host's folder made it serve other contracts' code | fixed |
| [311](bug-311-a-lane-could-report-usage.md) | A lane's certificate could report usage, or move a filter's cursor | fixed, but a gateway is trusted with senders: [known issue](../docs/known-issues.md) |
| [312](bug-312-a-restore-destroyed-old-state.md) | `weft restore` replaced an archive host's store by a pruned one, and a second run deleted it | fixed |
| [313](bug-313-a-recovery-vouched-for-replaced-records.md) | A recovery vouched for a former leader's records that had been replaced | fixed |
| [314](bug-314-commands-overwrote-others-files.md) | `weft backup` took over any folder, and `weft certs` replaced the authority's key if `ca.crt` was missing | fixed |
| [315](bug-315-a-poll-ended-early.md) | A poll was empty or short, though earlier receipts had events for it | fixed |
| [316](bug-316-a-flipped-bit-in-a-relays-code.md) | One flipped bit in a relay's archive made its node panic at every start | fixed |
| [317](bug-317-empty-batches-decided-a-repeated-recovery.md) | A repeated recovery preferred a deposed leader's empty batches to a receipt | fixed |
| [318](bug-318-a-burst-in-an-outage-was-refused.md) | The fix of bug 288 refused most of a chain of dear calls that was sent while its group was down | fixed, but for outages of under a second: [known issue](../docs/known-issues.md) |
| [319](bug-319-a-kept-archive-could-not-go-on.md) | `weft restore` left an archive host a store that could not catch up, and reported success | fixed |
| [320](bug-320-a-failed-write-ends-a-node.md) | A failed write of a blob file ends its node with a panic | fixed |
| [321](bug-321-another-shape-is-no-damage.md) | A record of an unknown shape is taken for damage | fixed |
| [322](bug-322-log-indices.md) | logIndex overflows what indexers take | fixed |
| [323](bug-323-numbers-that-outgrow-tools.md) | A void's nonce is its position; other numbers that outgrow tools | fixed |
| [324](bug-324-future-blocks-were-known.md) | Future blocks' hashes and PREVRANDAO are known in advance | fixed |
| [325](bug-325-an-impossible-range-of-logs.md) | eth_getLogs answers an impossible range with an empty list | fixed; some libraries' watchers still miss or repeat events |
| [326](bug-326-a-recovery-revives-keys.md) | A recovery revives revoked keys | fixed |
| [327](bug-327-away-is-not-damaged.md) | A store that is away is taken for damaged | fixed |
| [328](bug-327-away-is-not-damaged.md) | Buckets failed with scoped keys, at Google's endpoint and with a role, and kept abandoned uploads | fixed |
| [329](bug-329-a-restart-loses-filters.md) | A filter is lost when the only gateway restarts | fixed |
| [330](bug-330-resends-use-up-a-clients-sends.md) | Resends to a group that is down use up the client's sends | fixed, but for clients beyond their address's connections: [known issue](../docs/known-issues.md) |
| [331](bug-331-operators-files.md) | What follows the cluster file's first value is ignored | fixed |
| [332](bug-331-operators-files.md) | Operators' files, as people save them, were refused or misread | fixed |
| [333](bug-333-zones-and-shared-machines.md) | Replace copies the zone; replicas on one machine pass as healthy | fixed |
| [334](bug-334-the-release-script.md) | release.sh stamps any commit | fixed |
| [335](bug-335-a-refused-batch-matched-no-call.md) | A batch over the limit gets a reply that matches no request | fixed |
| [336](bug-336-forms-of-arguments.md) | Some forms of arguments that go-ethereum takes were refused | fixed |
| [337](bug-30-the-headers-bloom.md) | The emitter hid a genesis contract at its address | fixed |
| [338](bug-327-away-is-not-damaged.md) | A proxy's 200 is taken for a bucket's bytes, listing or write | fixed |
| [339](freezing-version-1.md) | Only the leader said that the log waits for `weft time confirm` | fixed |
| [340](bug-333-zones-and-shared-machines.md) | A false zone can't be corrected as documented | fixed |
| [341](bug-326-a-recovery-revives-keys.md) | A repeated recovery misses a late survivor's revocation | fixed |
| [342](bug-175-most-clocks-ahead.md) | weft time confirm succeeds without effect | fixed |
| [343](bug-324-future-blocks-were-known.md) | A void attempt's claims showed guesses that were learnt from a future block's mix | fixed, but other ways are left: [known issue](../docs/known-issues.md) |
| [344](bug-344-the-block-after-the-latest.md) | A range from the block after the latest is refused on a busy network | fixed |
| [345](freezing-version-1.md) | A node beside the first release was told that adjacent releases work together | fixed |
| [346](bug-145-accounts-are-not-exact.md) | A team that had made room was refused while one replica was down | fixed, but for a whole group that is down: [known issue](../docs/known-issues.md) |
| [347](bug-347-spoiled-claims-of-logs.md) | Spoiled attempts push a block's logIndex past 65,535 | fixed |
| [348](bug-348-a-tentative-sponsors-bar.md) | A tentative sponsor bars a wallet's deployment | fixed |
| [349](bug-349-a-backup-lacked-what-follows-an-unsettled-entry.md) | A backup lacked what follows an unsettled entry | fixed |
| [350](bug-326-a-recovery-revives-keys.md) | A deposed leader's unsaved change of a team hid a later saved one in a recovery | fixed |
| [351](bug-351-a-nonce-taken-without-a-wake.md) | The pool missed a wake-up, so a transaction waited | fixed |
| [352](checks-of-version-2.md#bug-352-the-judge-called-a-right-trace-wrong) | The judge of the promises called a right trace wrong | fixed |
| [353](bug-353-a-catalogs-marker.md) | A loss of power during a start could leave a database that does not open | fixed |
| [354](bug-354-an-adopters-copy-forgot-reservations.md) | A long search began its reservations anew if an adopter offered it first | fixed |
| [355](bug-355-a-token-was-blamed-as-a-structure.md) | One void sent all transfers of the stablecoin through the lane, for two minutes | bounded: a mistaken blame now diverts 10,000 transactions at each gateway |
| [356](one-kind-of-admission.md#review) | A swamped host whose progress came in slow jumps passed for down, so its lag grew without bound | fixed |
| [357](checks-of-the-new-path.md#bugs-357-and-358-two-simulated-seeds) | A sender whose creations fail goes on at about 30 nonces a second | [fixed](short-path.md#bug-357) |
| [358](bug-358-a-new-client-starved-in-the-lane.md) | A new client starved in a lane whose runs were all slow | fixed |
| [359](bug-359-a-put-made-the-store-anew.md) | A write to history made the store's folder anew just as the store went away | fixed |
| [360](bug-360-a-number-found-a-strangers-transaction.md) | A number in the console's search found a stranger's transaction | fixed |
| [361](bug-361-a-replica-copied-unconfirmed-results.md) | A replica that caught up copied a wrong result, and the two outvoted the right one | fixed, unless every replica had to copy an early release's wrong result |
| [362](archive-in-segments.md#bug-362-damage-in-an-unsealed-segment) | Damage in an unsealed segment stops a relay's look-ups and pruning until it gets a copy | fixed |
| [364](bug-364-a-finisher-gave-up-for-good.md) | A finisher that had turned to hosts could not take a late settlement, and its chain waited for overloaded hosts | `go test ./internal/attempt/finish -run TestALateSettlement` |
| [365](hosts-without-settlements.md) | With late settlements, 1,200 hosts asked and recomputed each other until no finisher got a core | bounded |
| [366](work-that-overload-adds.md#bug-366-a-groups-window) | A group's window closed for a delay that less work would not shorten, and was the network's ceiling | `go test ./internal/gateway/txpool -run GetTheLogLate` |
| [367](checkpoints.md#bug-367-a-quorum-that-has-lost-its-pledges) | One key signed both sides of a fork, if the stores within reach lacked its newest pledge | fixed |
| [368](checkpoints.md#bug-368-small-segments-on-demand) | Any client can have history seal a small segment every 3 s | a [known issue](../docs/known-issues.md) |
| [369](hosts-cpu.md#bug-369-a-relay-that-changed-its-source-was-not-ready) | A relay said that it was not ready before it could leave a slow source | fixed |
| [370](hosts-without-settlements.md#bug-370-one-line-for-all-of-a-dead-lanes-attempts) | A dead lane's attempts in a group that was down held up its attempts in other groups | `go test ./internal/gateway/txpool -run TestADeadLanesAttemptsInAGroup` |
| [371](short-path.md#bug-371-one-client-can-undo-both) | One client can keep a contract's calls in the lane, and others' in one loop | a [known issue](../docs/known-issues.md) |
| [372](short-path.md#bug-372-seed-5702) | First attempts that may not deploy kept voiding a factory's other calls | `go test ./internal/gateway/txpool -run BarredPayer` |
| [373](bug-373-finishers-borrow-entries.md) | `peak` collapsed at 400 groups: finishers asked hosts, which slept off their recomputations | `go test ./internal/attempt/finish ./internal/host -run 'ADeadNodesBacklog\|WithoutRecomputationsLeft'` |
| [374](bug-374-racing-authorizations.md) | Racing authorizations kept their client distrusted, so their backlog drained slowly | `go test ./internal/gateway/txpool -run 'RacingAuth\|JustDelegated'` |
| [375](bug-374-racing-authorizations.md#bug-375-a-sequencers-pruned-was-remembered) | After a sequencer's "pruned", reads within the retention needed history | `go test ./internal/platform/peers -run TestHostsGiveWhat` |
| [376](the-lanes-waste.md#the-causes) | After a move, two of the lane's loops voided each other's attempts | `go test ./internal/lane/division -run ComeTogether` |
| [377](the-lanes-waste.md#the-causes) | A backlog had swaps predicted, and so grew | `go test ./internal/gateway/txpool -run UntilTheNextSecond` |
| [378](the-lanes-waste.md#the-causes) | One revert kept a busy sender off the short path | `go test ./internal/gateway/txpool -run BusySenderStays` |
| [379](bug-379-an-unsettled-entry-waits.md) | A replica that nobody asks holds an unsettled entry for over a second | a [known issue](../docs/known-issues.md) |
| [380](bug-380-a-doubted-witness-revived-old-uses.md) | A doubted witness revived old uses in the lane's map | fixed |
| [400](bug-400-a-quota-in-no-record.md) | An edit of `anonymous` in the cluster file changed a receipt, or forked the log | fixed |
| [401](bug-401-a-drop-outran-the-ledger.md) | A drop that the manual allowed left nothing to recover, because the ledger was older than the snapshots | fixed |
| [402](bug-402-a-backup-stopped-at-128-mib.md) | `weft backup` exited with 0, but lacked transactions that had receipts | fixed |
| [403](bug-403-a-damaged-label-joins-another-log.md) | A folder from before a recovery joined the new log if its label was damaged | fixed |
| [404](bug-404-a-receipt-went-with-its-void-attempt.md) | A kept transaction lost its receipt by hash with a dropped void attempt | fixed |
| [405](bug-405-a-trace-went-with-a-deployment.md) | A kept call lost its trace with a dropped deployment | fixed |
| [406](bug-406-refused-after-it-ran.md) | A transaction that had run was refused once `allowUnprotectedTxs` was turned off | fixed |
| [407](bug-407-refused-on-old-values.md) | A call that could deploy nothing was refused for deploying | fixed |
| [408](bug-408-clocks-that-were-once-ahead.md) | Clocks that had once been ahead moved `block.timestamp` again | fixed |
| [409](bug-409-a-recovery-forgot-who-deployed.md) | A recovery forgot which contracts a team had deployed | fixed |
| [410](bug-410-bearer-in-lower-case.md) | A key after "bearer" in lower case was ignored | fixed |
| [411](bug-411-a-nonce-that-never-exists.md) | An opening transaction's state diff showed a nonce that never exists | fixed |
| [412](bug-412-a-lower-number-changed-prevrandao.md) | Overriding a call's block number changed `PREVRANDAO` | fixed |
| [413](bug-413-ready-and-up-to-date-mislead.md) | "Ready" and "up to date" were said of what was not, and an edit was ignored without a word | fixed |
| [414](bug-414-damage-is-taken-for-the-logs-end.md) | Damage in a Raft log was taken for its end | fixed |
| [415](bug-415-a-store-of-another-group.md) | A node took another group's or another network's store for its own | fixed |
| [416](bug-416-founders-count-different-voters.md) | Founders whose files differed counted different voters, and a receipt was lost | fixed |
| [417](bug-417-a-huge-retention-overflows.md) | A huge retention overflowed, and pruned everything at once | fixed |
| [418](bug-418-a-ready-history-node-had-read-nothing.md) | Replacing a history disk by the manual deleted the only good copy | fixed |
| [419](bug-419-an-old-file-takes-a-live-folder.md) | With an old cluster file, a host took an archive host's folder, and pruned it | fixed |
| [420](bug-420-a-running-backup-lost-its-identity.md) | A running backup that had lost its file `network` logged no error | fixed |
| [421](bug-421-a-drop-took-the-headers.md) | A drop of history took the archive hosts' old state out of reach | fixed |
| [422](bug-422-a-drop-took-the-nonces.md) | A drop of history took the nonces at kept blocks | fixed |
| [423](bug-423-a-drop-outlived-a-recovery.md) | A recovered network gave up its new blocks | fixed |
| [424](bug-424-a-drop-outran-the-usable-snapshot.md) | A drop just after a round of snapshots left nothing to recover | fixed |
| [425](bug-425-a-repeated-recovery-lost-an-index.md) | A repeated recovery lost the index of dropped blocks | fixed |
| [426](bug-426-refused-before-the-earlier-nonce.md) | A nonce was refused for what the one before it ruled out | fixed |
| [430](bug-430-replace-undoes-an-edit.md) | `weft node replace` undid edits of the cluster file, such as `requireKey` | fixed |
| [431](bug-431-an-empty-node-believes-another-log.md) | An empty node believed a node of another log, and that stopped the running log | fixed |
| [432](bug-432-reads-hang-with-one-voter-left.md) | Going from two sequencers to one, under reads, hung the network | fixed |
| [433](bug-433-a-second-logs-commit.md) | A second log's commit stopped the true log for good | fixed |
| [434](bug-434-filters-never-caught-up.md) | Filters that fell behind together never caught up | fixed |
| [435](bug-435-a-bad-sector-kept-a-node-down.md) | One bad sector made a node exit at each start | fixed |
| [436](bug-436-a-bad-sector-failed-a-recovery.md) | One bad sector in a survivor failed the whole recovery | fixed |
| [437](bug-437-a-restore-could-not-link.md) | `weft restore` failed on a backup that another user had made | fixed |
| [438](bug-438-an-old-file-names-live-nodes.md) | A node never found the network, though its file named nodes that were left | fixed |
| [439](bug-439-a-backfill-dropped-sockets.md) | A client's backfill got its prompt sockets dropped | fixed |
| [440](bug-440-a-slow-reader-ended-a-prompt-one.md) | A slow reader got a prompt reader's connection closed | fixed |
| [441](bug-441-a-backfill-shut-out-recent-blocks.md) | While history was away, a backfill shut out its client's recent blocks | fixed |
| [442](bug-442-traces-waited-for-another-group.md) | Traces that waited for a group shut out their client's other traces | fixed |
| [443](bug-443-a-filter-failed-for-ever.md) | A filter whose events were gone failed for ever with "try again" | fixed |
| [444](bug-444-a-folders-placeholder-stopped-history.md) | An empty "folder" object in the bucket stopped history | fixed |
| [445](bug-445-refusals-end-all-keys.md) | One team's refusals ended all teams' keys while the log saved nothing | fixed |
| [446](bug-446-paging-by-position.md) | Paging by position failed whenever the reader was up to date | fixed |
| [447](bug-447-a-leader-dies-amid-a-removal.md) | Losing the leader as a sequencer was removed stopped the log | fixed |
| [448](bug-448-a-sequencer-that-never-ran.md) | A sequencer that was added and never ran stopped a restart of all five voters | fixed |
| [449](bug-449-deleted-sequencers-still-vote.md) | Sequencers that were deleted from the file by hand still voted, and relays forgot history | fixed |
| [450](bug-450-an-edit-of-a-port-is-undone.md) | A `weft node` command undid an earlier edit of a port for clients, or of a zone | fixed |
| [451](bug-451-five-commands-mislead.md) | Five slips of an operator were met with harm, or with words that misled | fixed |
| [452](bug-452-one-bit-of-the-teams.md) | One flipped bit in the backup's `teams` stopped a recovery | fixed |
| [453](bug-453-no-return-with-a-bucket.md) | With a bucket, a copy of the backup did not let one return to the first release | open; the procedure is mended |
| [454](bug-454-a-restore-brought-dropped-history-back.md) | A restore brought dropped history back, and filled the disk | fixed |
| [455](bug-455-a-stranded-archive-answered-nothing.md) | An archive host at a gap in history served none of the state that it held | fixed |
| [456](bug-456-a-slow-run-passed-for-silence.md) | A lane took its own slow run for a group's silence | fixed |
| [457](bug-457-no-trace-over-the-code-limit.md) | A transaction that failed for its codes has no trace | fixed |
| [458](bug-458-large-genesis-code-never-moves.md) | A move of the genesis's large contracts never ended | fixed |
| [460](bug-460-any-listener-stopped-a-recovery.md) | Any listener on an old port stopped a recovery | fixed |
| [461](bug-461-a-stopped-launcher-killed-bystanders.md) | A launcher that stopped killed other children of its process | fixed |
| [462](bug-462-finalized-was-mid-block.md) | A snapshot at `finalized` was in the middle of a block | fixed |
| [463](bug-463-a-backlog-was-refused-for-gas.md) | A pause got a team refused for a quota that it never reached | fixed, but for backlogs at several gateways: [known issue](../docs/known-issues.md) |
| [464](bug-464-a-draining-socket-went-deaf.md) | A draining WebSocket ignored calls for up to 30 s | fixed |
| [465](bug-465-others-shut-a-wallet-out.md) | A wallet was shut out for good when others added state | fixed, but after dozens of lost races: [known issue](../docs/known-issues.md) |
| [466](bug-466-a-share-is-not-given-back.md) | A wallet does not get its share back when others clear its state | open |
| [467](bug-467-a-first-key-is-ignored.md) | A network's first key was ignored for a WebSocket's whole life | fixed |
| [468](bug-468-a-revoked-key-sponsors.md) | `weft_sponsor` was saved after its key had been revoked | fixed |
| [469](bug-469-no-recovery-after-a-wrong-settlement.md) | After one wrong settlement, a recovery failed or lost all later receipts | fixed |
| [470](bug-470-verify-passed-a-wrong-settlement.md) | `weft verify` passed the settlement that had put a gateway in quarantine | fixed |
| [471](bug-471-verify-accused-a-healthy-network.md) | `weft verify` reported mismatches on a healthy network | fixed |
| [472](bug-472-a-recovery-ended-a-quarantine.md) | A recovery let a node out of quarantine | fixed |
| [473](bug-473-an-innocent-gateway-was-stopped.md) | Objections of two faulty hosts stopped a gateway that was right | fixed |
| [474](bug-474-verify-could-not-judge-two-replicas.md) | `weft verify` could not say which of two replicas was wrong | fixed |
| [475](bug-475-code-had-a-fixed-deadline.md) | Code that took over 100 ms to come was never taken | fixed |
| [476](bug-476-orphans-filled-the-line.md) | Saved transactions that waited for a group were sent to their gateway again and again | fixed |
| [477](bug-477-a-damaged-ledger-after-a-drop.md) | One flipped bit in the backup's ledger stopped a recovery, though every folder had survived | fixed |
| [478](bug-478-a-token-that-is-copied-again.md) | A token that was copied again founded a second log | fixed |
| [479](bug-479-a-relay-on-a-narrow-line.md) | A relay on a narrow line never caught up | fixed |
| [480](bug-480-a-roles-token-went-to-any-store.md) | A cloud role's token went to any store | fixed |
| [481](bug-481-one-transaction-stopped-a-filter.md) | One transaction's logs stopped a filter for good | fixed |
| [482](bug-482-events-got-sends-refused.md) | A stranger's events got a subscriber's sends refused | fixed |
| [483](bug-483-one-bit-of-a-backup-after-a-drop.md) | After a drop, one flipped bit stopped a recovery from the backup alone | fixed, but for damage that parity can't mend: [known issue](../docs/known-issues.md) |
| [484](bug-484-a-drop-deleted-a-damaged-segment.md) | A drop deleted a damaged segment of which no index had been made | fixed |
| [485](bug-485-an-archive-hosts-unread-damage.md) | A drop or a removal trusted an archive host that had not read its store | fixed |
| [486](bug-486-history-sealed-wrong-inputs.md) | History sealed inputs that their writer never wrote | fixed |
| [487](bug-487-unsealed-objects-went-unread.md) | History's writer never read its unsealed objects again | fixed |
| [488](bug-488-a-recovery-forgot-void-attempts.md) | A recovery reset the count of void attempts | fixed |
| [489](bug-489-history-on-a-narrow-line.md) | History and backups never got a page of the log that took over 3 s | fixed |
| [490](bug-490-a-backup-just-after-a-drop.md) | A backup failed as "too far behind" just after a drop | fixed |
| [491](bug-491-a-page-of-results-had-a-fixed-deadline.md) | A page of results had a fixed deadline | fixed |
| [492](bug-492-a-host-kept-leaving-the-log.md) | A host that was slow to warm up kept leaving the log | fixed |
| [493](bug-493-copies-fill-a-slow-link.md) | Copies of one large record filled a slow link, and the log stopped | fixed |
| [494](bug-494-a-stale-owner.md) | A team was refused for who had owned its slots earlier | fixed |
| [495](bug-495-a-lane-clears-other-slots.md) | On a busy contract, another team's state still made room | fixed |
| [496](bug-496-a-backlog-holds-up-its-clients-other-calls.md) | A client's backlog in the lane holds up its calls of other contracts | open |
| [497](bug-497-a-backup-kept-a-faulty-hosts-state.md) | A backup kept the state of a host that was later outvoted | fixed |
| [498](bug-498-a-credit-before-its-settlement.md) | A wallet got no share back for its own clearing, if its gateway died | fixed |
| [499](bug-499-one-address-took-a-whole-quota.md) | Through several gateways, one address took a small quota whole | fixed |
| [500](bug-500-an-added-nodes-ports-were-free.md) | Another dev network could take an added node's ports before it started | fixed |
| [501](bug-501-a-call-fetched-codes-one-by-one.md) | A call ran again for each code that its gateway lacked | fixed |
| [502](bug-502-code-was-asked-of-only-one-relay.md) | Code was asked of only the first relay | fixed |
| [503](bug-503-a-lane-without-hosts-stays-named.md) | A lane that is cut off from the hosts stays named | `go test ./internal/gateway/txpool -run HearsNoHost` |
| [504](bug-504-work-left-to-slow-hosts.md) | Nothing bounds the light work that one client leaves to slow hosts | open |
| [505](bug-505-a-heavy-call-races-the-lane.md) | A heavy call of a busy contract races the lane | open |
| [506](bug-506-heartbeats-stopped-a-recovery.md) | A lost heartbeat stopped an honest recovery | fixed |
| [507](bug-507-a-recoverys-last-block.md) | A recovery vouched for a block that it had cut short | fixed |
| [508](bug-508-a-drop-outran-an-archive.md) | A drop went ahead while an archive host was being built | fixed |
| [509](bug-509-a-drop-missed-a-new-archive.md) | A drop missed an archive host that was added while it ran | fixed |
| [510](bug-510-a-recovery-on-an-old-list.md) | A recovery ignored the survivors' newer list of nodes | fixed |
| [511](bug-511-a-large-record-in-a-shared-queue.md) | One large transaction stalls the log if each sequencer has one slow queue | narrowed: [known issue](../docs/known-issues.md) |
| [512](bug-512-a-hole-in-the-unsealed-batches.md) | A recovery ended silently at a missing object of unsealed batches | fixed |
| [513](bug-513-a-leftover-copy-replaced-a-restore.md) | A leftover copy would have replaced a restored store | fixed |
| [514](bug-514-a-memo-was-swept.md) | Another network deleted a running sequencer's memo | fixed |
| [515](bug-515-a-polled-filter-was-deleted.md) | A filter that was polled in time was deleted | fixed |
| [516](bug-516-code-fills-a-narrow-line.md) | On a narrow line, a gateway fetches code many times over | open |
| [517](bug-517-waits-that-were-not-traced.md) | Some waits in the check of the promises were never traced | open, with no test |
| [518](bug-518-a-key-starves-its-wallets.md) | A key that fills its quota starves the wallets that its team sponsors | open |
| [519](bug-519-a-lane-kept-an-old-payer.md) | A lane kept the old payer of a transaction that was offered again | fixed |
| [520](bug-520-an-archive-never-copied-its-twin.md) | A damaged archive host never copied its whole twin | fixed |
| [521](bug-521-a-second-set-aside-deleted-a-last-store.md) | A host that set a second store aside deleted its group's last | fixed |
| [522](bug-522-a-sender-passed-its-bound.md) | In a burst, one sender took all of its client's room | fixed |
| [523](bug-523-the-manual-promised-a-deployment.md) | The manual promised a deployment that the anonymous quota forbids | the manual is corrected |
| [524](bug-524-a-last-store-that-did-not-open.md) | A host gave up a store that did not open, though nothing could replace it | fixed |
| [525](bug-525-a-send-runs-again-for-each-code.md) | A send ran again for each code that its gateway lacked | fixed |
| [526](bug-526-a-recheck-raced-its-watcher.md) | A host's recheck raced with its own watcher | fixed |
| [527](bug-527-a-second-lost-catalog.md) | A second loss of a database's catalog deleted the files kept from the first | fixed |
| [528](bug-528-a-busy-host-named-its-disk-late.md) | A busy host named a hanging disk late | fixed |
| [529](bug-529-a-search-of-a-group-that-is-down.md) | While a group is down, a long search of its logs times out | [known issue](../docs/known-issues.md) |
| [530](bug-530-a-senders-bound-was-a-distance.md) | A sender's bound was a distance between nonces | fixed |
| [531](bug-531-a-lost-ledger-and-its-spare.md) | A recovery does not take a lost ledger from its spare | fixed |
| [532](bug-532-false-sums-of-gas.md) | A header's `gasUsed` is zero, and `cumulativeGasUsed` is no sum | open by decision: [known issue](../docs/known-issues.md) |
| [533](bug-533-a-second-equal-payment.md) | A second, equal payment reported success and was never made | fixed |
| [534](bug-534-the-newest-block-was-open.md) | `eth_blockNumber` named a block that still took transactions | fixed |
| [535](bug-535-a-gap-that-nobody-heard-of.md) | A client that resent to each gateway in turn never heard "nonce too high" | fixed |
| [536](bug-536-a-resend-after-a-drop.md) | A resend of a transaction whose block was dropped got "unknown" for ever | fixed |
| [537](bug-537-the-ops-port-named-teams.md) | The ops port gave anybody the teams' names and use | fixed |
| [538](bug-538-keys-in-the-clear.md) | API keys were taken over plain HTTP from anywhere | fixed |
| [539](bug-539-history-in-one-zone.md) | `weft init` put two or three history nodes in one zone, and status said nothing | fixed |
| [540](bug-540-the-unit-forbade-writes.md) | Under systemd, an added sequencer could not write its note, nor history a shared folder | fixed |
| [541](recovery-without-a-backup.md) | Without a backup, the loss of the sequencers' disks was final | fixed |
| [542](bug-542-a-recovery-lost-old-state.md) | After a drop of history, a recovery lost old state that an archive host had | fixed |
| [543](bug-543-a-recovery-took-any-genesis.md) | A recovery from a store of history alone took any genesis, chain ID or number of groups | fixed |
| [544](bug-544-a-lost-recovery-kept-the-bucket.md) | Once the folder of a recovery was lost, nothing could be recovered from its bucket | fixed |
| [545](bug-545-restarts-ended-a-question.md) | Restarting the sequencers one at a time opened a log that waited for the nodes that keep data | fixed |
| [546](bug-546-a-recovery-emptied-anothers-folder.md) | A recovery took any folder with a file `ledger` or `teams` for a backup, and deleted its `work` | fixed |
| [547](bug-547-keys-in-the-backup.md) | `weft recover` could put every private key into the backup | fixed |
| [548](bug-548-time-confirm-gave-no-reason.md) | `weft time confirm` failed after a minute with only "context deadline exceeded" | fixed |
| [549](bug-549-already-known-too-soon.md) | A first send, or a copy that comes before any receipt, can be "already known" | fixed, but for a copy while a gateway is silent, which is a [known issue](../docs/known-issues.md) |
| [550](bug-550-calls-that-named-the-open-block.md) | A call named the open block in a packed result, in a revert, or with a block override | fixed |
| [551](bug-551-a-block-filter-gave-the-open-block.md) | A block filter gave the hash of a block that still took transactions | fixed |
| [552](bug-552-late-survivors-after-a-lost-recovery.md) | After a recovery's folder was lost, a second recovery took nothing from late survivors | fixed |
| [553](bug-553-another-networks-cluster-file.md) | A recovery took another network's cluster file, if the genesis was the same | fixed |
| [554](bug-554-an-idle-store-kept-an-old-proof.md) | An idle archive host's disk kept an old proof, so a recovery without history could not link it | fixed |
| [555](bug-555-answers-for-the-old-chain.md) | An imported network answered for the old chain: its hashes from EIP-2935's contract, and no logs from block 0 | fixed |
| [556](bug-556-two-readers-of-a-genesis.md) | The cluster file and an import read accounts differently, and neither as go-ethereum does | fixed |
| [557](bug-557-a-missing-field-was-zero.md) | A missing field of an authorization was read as zero, so an estimate left the delegation out | fixed |
| [558](bug-558-tracers-saw-stand-ins.md) | A tracer in JavaScript saw an old nonce, and that every account exists | fixed |
| [559](bug-559-traces-in-other-formats.md) | One cheap transaction made `trace_block` fail for good, and typed clients could not read a reverted creation | fixed |
| [560](bug-560-failures-shown-as-facts.md) | The console showed a wrong amount of a token whose group was down, and other failures as facts | fixed |
| [561](bug-561-a-block-of-long-reverts.md) | History held a whole block's revert reasons in memory, several times over and without a bound | fixed |
| [562](bug-562-a-start-cleared-the-whole-heap.md) | About one start in fifty took up to 1.5 GiB for a moment | fixed |
| [563](bug-563-a-restart-that-upgraded-nothing.md) | `weft restart` reported success, though nodes still ran the old release | fixed |
| [564](bug-564-an-aim-that-doubled.md) | A call that reads the block waited for 20 s after a few stalls of the log | fixed |
| [565](bug-565-what-two-runs-do-not-catch.md) | Two runs do not catch a release that is wrong everywhere, bad memory, or a wrong call or trace | open |
| [566](bug-566-returning-forerunners-stalled-the-pool.md) | Forerunners that returned stalled the busiest pool | fixed |
| [567](bug-567-a-stablecoin-passed-for-a-structure.md) | A stablecoin passed for a structure, so all its payments were hot | fixed |
| [568](bug-568-a-backup-without-its-snapshots.md) | A backup that had lost its snapshots was listed as whole, and a whole one expired for it | fixed |
| [569](bug-569-an-idle-upload-spoiled-its-snapshot.md) | On an idle network, each upload made its snapshot useless for every earlier time | fixed |
| [570](bug-570-a-chain-that-relays-have-pruned.md) | A gateway or lane that is behind by the retention ends a chain link by link | fixed |
| [571](bug-571-an-expired-call-was-not-listed.md) | An expired call was missing from the list of its recipient | fixed |
| [572](bug-572-a-resting-host-passed-a-fork-off.md) | A resting host passed a fork's batch off as the true log's, which then stopped | fixed |
| [573](bug-573-a-replacement-that-cannot-run.md) | A replacement that could not run had the old transaction refused, and a deadline in microseconds never passed | fixed |
| [574](bug-574-copies-of-a-backup-swept-each-other.md) | Two copies of a backup's folder deleted each other's uploads | fixed |
| [576](bug-576-a-forerunner-ran-settled-failures.md) | A forerunner ran a chain of failed deployments that were long settled, fell 5 s behind, and then skipped entries | fixed |
| [577](bug-577-a-full-host-filled-its-disk-with-errors.md) | A host whose disk was full wrote 21 KB of errors a second to that disk | fixed |
| [578](bug-578-an-empty-number-ended-a-voucher.md) | `weft_sponsorSender` took an empty string for 0 gas, and ended the voucher | fixed |
| [579](bug-579-a-folder-that-was-given-away.md) | A replaced node's folder that had been linked to another node was deleted when that node stopped | fixed |
| [580](bug-580-first-transactions-at-the-brake.md) | First transactions of a slow group's accounts waited behind that group's whole load | fixed |
| [581](bug-581-a-backlog-at-a-slow-gateway.md) | A backlog drains at the pace of the slowest gateway | [known issue](../docs/known-issues.md) |
| [582](bug-582-hedged-sends-are-never-refused.md) | A client that hedges its sends is hardly ever refused | fixed |
| [583](bug-583-the-oldest-upload-was-removed.md) | A young backup removed the upload that a restore needed for old state | fixed |
| [600](bug-600-an-idle-groups-snapshot-was-spoiled-after-a-drop.md) | After a drop, an idle group's next entry made the whole backup useless | fixed |
| [601](bug-601-a-drop-forgot-a-removed-group.md) | A drop deleted what a backup needed for a group that had been removed | fixed |
| [602](bug-602-an-uploads-label-was-read-as-a-log.md) | `--upload` to history's own store stopped history, and every restore | fixed |
| [603](bug-603-position-0-meant-no-snapshot.md) | The first upload of an import was listed as whole, and recovered nothing | fixed |
| [604](bug-604-an-order-to-delete-never-expired.md) | A machine that woke from a freeze deleted a group's last store | fixed |
| [605](bug-605-a-kill-missed-a-crashing-node.md) | `weft up kill` did nothing to a crashing node, whose folder was then deleted | fixed |
| [606](bug-606-a-restore-read-the-ledger-twice.md) | A restore failed if the running backup renewed its ledger meanwhile | fixed |
| [607](bug-607-a-lost-store-of-uploads.md) | A lost store of uploads, or only its label, stopped a recovery that could do without it | fixed |
| [608](bug-608-a-lost-bucket-of-history.md) | A lost bucket of history, or only its label, stopped a recovery from whole survivors | fixed |
| [609](bug-609-a-recovery-gave-up-a-removed-groups-snapshots.md) | A recovery set aside the kept snapshots of a removed group | fixed |
| [610](bug-610-an-upload-seemed-stalled.md) | Once much state had left a group, none of its uploads ended | fixed |
| [611](bug-611-verify-saw-no-index.md) | `weft verify --group` failed for an idle group after a drop | fixed |
| [612](bug-612-an-expired-authorization-stayed-pending.md) | An expired authorization left its wallet's `pending` nonce too high for good | fixed |
| [613](bug-613-a-failed-payment-was-not-listed.md) | A payment that lacked funds was missing from its recipient's list, and from `trace_filter` | fixed |
| [614](bug-614-an-ended-transaction-was-said-to-wait.md) | `weft_status` called a committed transaction waiting, and not saved | fixed |
| [615](bug-615-an-old-trace-was-null.md) | An old transaction's trace by `erc7562Tracer` was `null` | fixed |
| [616](bug-616-a-rival-that-cannot-run.md) | A rival that was itself refused had the waiting transaction refused | fixed |
| [617, 618](bug-617-a-forgotten-delegation.md) | A sponsored wallet was refused after a gateway's restart, and later nonces took a voucher from the first | fixed |
| [619](bug-619-imported-code-at-a-precompile.md) | Imported code at a precompile's address was hidden from contracts, without a word | fixed |
| [620](bug-620-another-accounts-balance.md) | A refusal gave an authority's balance as the sender's | fixed |
| [621](bug-621-a-streamed-trace-ignored-an-option.md) | A streamed trace ignored `onlyTopCall` | fixed |
| [622](bug-622-the-streams-of-a-batch.md) | One batch of traces took a gateway past 2 GB | fixed |
| [623](bug-623-estimates-held-memory.md) | Estimates, simulations and access lists held memory that no limit counted | fixed |
| [624](bug-624-a-call-turned-traces-off.md) | One `eth_call` turned compiled traces off, and paged the operator | fixed |
| [625](bug-625-a-replay-keeps-the-whole-past.md) | A replay of history needed disk for the whole past | fixed |
| [626](bug-626-a-copy-that-cannot-fit.md) | A host began a copy that could not fit, and the remains stopped it | fixed |
| [627](bug-627-a-relay-needs-disk-for-two.md) | A relay that was away needs disk for two archives | open; its crash is fixed |
| [628](bug-628-a-host-at-its-floor-frees-nothing.md) | A host at its floor never frees what has expired | open |
| [629](bug-629-a-relay-copies-for-ever.md) | A relay whose copy outlasted the retention copied for ever | fixed |
| [630](bug-630-weft-up-on-a-full-disk.md) | `weft up` could not start on a full disk | fixed |
| [631](bug-631-large-spills-take-the-floor.md) | Large spills wrote through the disk's floor | fixed |
| [632](bug-632-a-stuck-replacement-blocked-its-set.md) | A replacement that never got ready kept its group at one copy | fixed |
| [633](bug-633-the-only-gateway-was-never-healed.md) | The only gateway was never healed if its replacement failed too | fixed |
| [634](bug-634-a-drain-waited-for-a-silent-zone.md) | A drain never ended if a zone fell silent during a healing | fixed |
| [635](bug-635-a-drain-waited-for-a-dead-heir.md) | A drain waited for a dead replacement, and then left an extra sequencer | fixed |
| [636](bug-636-a-machine-forgot-who-it-was.md) | A joined machine took no orders once it had another machine's cluster file | fixed |
| [637](bug-637-a-page-of-the-stream-never-ended.md) | The stream stopped for every reader who resumed before a batch that deploys contracts and calls them | fixed |
| [638](bug-638-a-repeated-deletion-answered-404.md) | On a store that answers 404 to a repeated deletion, proofs stopped | fixed |
| [639](bug-639-a-deadline-behind-a-dry-run.md) | A deadline was ignored while a dry run waited for a group | fixed |
| [640](bug-640-a-backlog-takes-the-lane.md) | A backlog sent every call to the lane, and did not end | fixed for a backlog of many senders; the rest is a [known issue](../docs/known-issues.md) |
| [641](bug-641-a-wait-for-a-nonce-is-no-overload.md) | Gateways refused scattered nonces that only waited their turn | fixed |
| [642](bug-642-refusals-after-a-pause.md) | A group's pause got transactions refused, far below the limits | fixed with 641 |
| [660](bug-660-a-machine-lost-the-sequencers.md) | A machine that was away while every sequencer was replaced stayed silent | fixed |
| [670](bug-670-a-stream-resumed-on-another-log.md) | After a recovery, a stream resumed on other transactions without a word | fixed |
| [671](bug-671-a-nonce-without-a-gap-was-queued.md) | `txpool_content` called a transaction queued though no nonce was missing | fixed |
| [680](bug-680-a-call-waited-with-its-logs.md) | A call waited with megabytes of logs that nothing counted | fixed |
| [681](bug-681-a-client-paged-the-operator.md) | A client could page the operator by slowing down its own transactions | fixed |
| [682, 683](bug-682-reads-waited-with-claims.md) | Reads waited with a transaction's claims, and calls with deep stacks, which nothing counted | fixed |
| [684](bug-684-a-published-deployment.md) | The first team to send a published deployment can stop its wallets | open: [known issue](../docs/known-issues.md) |
| [700](bug-700-a-forwarded-resend-is-refused.md) | A gateway refused a transaction that waited in its own pool, and then ran it | fixed |
| [701](bug-701-a-deadline-in-the-lane.md) | A deadline was ignored while the lane had the job | fixed |
| [702](bug-702-a-hung-log-stopped-its-node.md) | A hung disk stopped a node at its next log line | fixed |
| [703](bug-703-a-repeated-recovery-charged-twice.md) | A recovery that was repeated with a later end charged every team twice | fixed |
| [704](bug-704-an-old-recovery-took-a-newer-log.md) | Version 4's `weft recover` ended a log under rules 5, which it could not restore | fixed |
| [705](bug-705-an-upgrade-shut-weft-up-out.md) | `weft upgrade` shut out each `weft up` that had not been restarted | fixed |
| [706](bug-706-a-tokens-transfers-vanished.md) | The console hid a token's transfers after 25 other transactions | fixed |
| [710](bug-710-a-vote-that-was-forgotten.md) | A host forgot a replica's vote, and answered from its wrong store | fixed |
| [750](bug-750-waiting-estimates-kept-their-turns.md) | Estimates that waited for a group stopped their client's others | fixed |
| [751](bug-751-light-calls-can-still-page.md) | A client's light calls can still page the operator | open |
| [752 to 754](bug-752-nonces-compete-for-a-quota.md) | A client's own transactions compete for a voucher, or for the room that they clear | 754 fixed, the others open |

## Earlier bugs

A row describes the code of its time. The gate, lobbies, turns, crowds, leases, locks, the overlay and hosts' speculation belonged to earlier designs, which [are gone](README.md). So did the lane that the oldest rows name, which was a part of the gateway.

| What happened | Cause | Reproduce |
|---|---|---|
| The outcome of a transaction that reverted with more than 1 MB could not be decoded, so it would never have got a receipt | The decoders' limit on arrays also applies to bytes, and was below what the gas cap allows | `go test ./internal/model/protocol -run TestLargestOutput` |
| A few bytes from a node could make another allocate over 100 MB | Generated decoders allocate what a header announces before reading it | `go test ./internal/model/protocol -run FuzzDecode` |
| An entry that logged without a claim to was void or not depending on where its contracts were placed | The executor asked whether the logger's group was a participant, not whether a claim made it one | Every seed of `weft-lab sim` replays its log on 1, 3 and 16 groups; 6 of the first 64 failed |
| With a group paused, recomputation went back through all that a pipelining sender had sent to it: 76 entries in a run of 5 s | Witnesses end a key's chain, but nothing ended the chain of previous attempts. A settlement's verdict now does | `weft-lab sim --seed 385 --seeds 1`; `internal/host/schedule/testdata/busy_sender` |
| One flipped bit crashed a host, again at every start | Pebble 2.1.7 panics on a blob file's damaged footer instead of reporting it | `go test ./internal/host/store -run TestAFlippedBit` |
| After a pause of one second, `dynamic` at 200 tx/s never recovered: 64,000 voids in two minutes | In a lease holder's batch, one transaction that did not run (a nonce gap, a duplicate, a void predecessor) made all after it void, and each of those upset a later batch. Two gateways also stole the leases back and forth | Leases are gone. `weft-lab chaos --seed 5` found it; `internal/sequencer/order/testdata/conditions` shows how an attempt now names those that it builds on |
| A transaction sent again after it had run waited for a group that was down, and its sender's later ones with it (P5) | The duplicate was predicted on newer state, where it called that group, before anyone asked the log about its nonce | `weft-lab chaos --seed 2`; `go test ./internal/gateway -run TestADuplicateNeedsNoGroup` |
| On a full disk a node spun, and logged 3,800 errors in a second | Pebble repeats a failed flush at once | `weft-lab chaos --faults full-disk`, and count the lines of the logs |
| If no gateway ran for longer than the retention, an attempt that was unsettled stayed so for ever: its sender was stuck, and relays stopped pruning | Hosts had pruned its outcome, and the gateway that adopted it gave up on "pruned". It now has it recomputed, and relays keep its inputs | `go test ./internal/gateway/submit -run TestAnOrphanRuns` |
| About one new network in a hundred stopped at once and for good: every sequencer said that its folder belonged to another log | The first leader looked for the log's name just before applying it, and proposed a second | `weft-lab chaos --seed 44`, by chance; `go test ./internal/sequencer -run TestALogKeepsItsFirstName` |
| On a starved machine the backlog of `dynamic` still never drained: half of all attempts were void | The study of a void timed out after 50 ms, so the wrong keys were leased, and a transaction that wrote two gateways' keys went through one lane and upset the other | Leases are gone. `weft-lab chaos --seed 38` found it, on a busy machine |
| A backup failed for good, so its group could not be restored | It copied one relay's archive without reading it through, and that had a flipped bit that the relay had not noticed | `go test ./internal/ops/backup -run TestDamageThat`; `weft-lab chaos --seed 9101 --faults bit-flip,full-disk,old-disk,power-loss,wipe,restore,stale-host` |
| A sequencer that crashed while installing a snapshot could later drop entries that it had acknowledged, or keep stale ones after the snapshot | Old entries that did not continue the snapshot stayed in the chain and were mixed with new ones | `go test ./internal/sequencer/raftlog -run TestWhatWasWrittenSurvives`, seeds 7 and 17 |
| After restarts, four or five sequencers could stay without a leader for ever | A node that abstains from a term ignored pre-votes for it, so the only fit candidate never learned to move on | `go test ./internal/sequencer/consensus -run TestRandomFaults/61` |
| A sequencer stopped just after a removal waited at its next start for the removed one | That the removal was committed was not yet on its disk | `go test ./internal/sequencer/consensus -run TestRemovalOutlastsACrash` |
| A long backlog made a lease holder's lane slower, until it served less than arrived | An order book reveals one key a round, and each round ran the whole batch again. Batches took over a second, so their leases expired | `weft-lab chaos --seed 125 --rate 900` |
| A group that was added to a network older than its retention never started | Relays called every position before their oldest era pruned, even for a group that had no entry there | `go test ./internal/relay/logstore -run TestAGroupRestarts` |
| While a group could not hear the log but still answered everybody else, transactions that did not touch it waited (P5) | Its hosts answered pings and held each request for a second, so nobody found them silent and recomputed | `weft-lab chaos --seed 10 --rounds 2 --faults outage,lone-entry` |
| On a starved machine a lane placed a third of what it predicted | Gateways gave up on each other, both sent the same transactions to the lane, and each second copy spoiled a batch | `weft-lab chaos --seed 188` on a busy machine |
| A host that was replaying the log gave a false witness, zero, for a key that had moved to its group and away again | It waited to store the key's latest move, not the one in force at the witness's position. Found by 1 of 10,000 simulated seeds | `go test ./internal/host/schedule -run TestNoAnswerBeforeAMove` |
| When the leader's clock jumped ahead by more than the retention, every relay pruned nearly the whole log: fresh receipts vanished, and a duplicate was told that its nonce was too low. After the clock came back, nothing was pruned until it had caught up | Relays measured age by the log's time. They now count blocks, of which a jump adds one | `weft-lab chaos --seed 2017 --rounds 22 --retention 10s`; `go test ./internal/relay/logstore -run TestAJump` |
| A backup still took a damaged archive and then failed | Reading every key does not read every block of a table | `weft-lab chaos --seed 2008 --rounds 22 --retention 10s`; `go test ./internal/platform/database` |
| A transaction ran though every submission of it had been refused (P4) | A submission that had been handed to a gateway which then froze joined a job that was waiting already, and got that job's refusal. The frozen gateway ran its copy later. A refusal for lack of funds could also outlive a doubt | `go test ./internal/gateway/txpool -run IsNeverRefused` |
| A relay inside a sequencer that found its archive damaged stayed empty for as long as the log stood still | It saw a gap only when the next batch came, and forgot how far it had got | `go test ./internal/relay -run TestARelayFillsItselfWhile` |
| Replicas stored different histories, and all three stopped answering | A participant adopted its lead's outcome without checking it against its digest, so a damaged one was stored | It showed in some runs of a test that went with the samples between groups |
| A transaction that touched over 64 new keys while one of their groups seemed down never ran, nor did its sender's later ones, and a core of the gateway spun for ever | A round in which nothing ran inherited "cut short" from the round before, so it never stood | That way to predict is gone |
| After a restart a host reported only a fraction of its disk, so a replica that was seconds behind copied its whole snapshot | Pebble's sum leaves out the blob files that it found on opening | `go test ./internal/host/store -run TestTheSizeCounts` |
| A host held 2.5 GB while contracts were created faster than it could store them | Its backlog was bounded in entries, and each can bring 72 KB of code | `weft bench --workload fill` on a few cores; `go test ./internal/host/schedule -run TestCreations` |
| In a long outage of one group, a gateway could fill up and refuse everybody (P5). Found by reading | The bound on those who wait for a group counted senders, but not the transactions queued behind them, nor their bytes | `go test ./internal/gateway/txpool -run TestWhatWaitsForAGroup` |
| With a gateway dead, logs, digests and scans waited for over a second, and were told "not ready". Found by reading | Waiting for the store urged no entry that was held for its settlement | `go test ./internal/host -run TestWhoeverWaitsForTheStore` |
| A recomputation for a gateway could stand still until a settlement came, or for over a second. Found by reading | It needed an entry of the host's own group that had not arrived. On arrival that entry was held although somebody waited, and the need counted as met | `internal/host/schedule/testdata/settled_recomputation` |
| A WebSocket client that read nothing could be owed any number of bytes. Found by reading | Replies to sends do not wait for room, and one receipt can have megabytes | `go test ./internal/gateway/jsonrpc -run TestAClientThatTakesNoReplies` |
| While a group was down, a sender's transactions that did not touch it could wait until it returned, with every earlier nonce done (P5). Found by reading | They queued behind one that waited for the group, whose nonce a rival or a copy had since used through another gateway. The log was asked about that only when the wait began | `go test ./internal/gateway/txpool -run TestATransactionWhoseNonceIsTaken` |
| A group that answered pings but gave no witnesses, as with hung disks, stalled every transaction at a gateway (P5). Found by reading | It did not count as down, and each sender that waited for it kept one of the gateway's 1,536 turns. A turn now ends after half a second, whatever its work does | `go test ./internal/gateway/submit -run TestAGroupThatAnswersOnlyPings` |
| Hosts that started after the leader's clock had jumped ahead pruned state and logs that were within the retention. If the whole group did, those were gone | A starting host dated its stored results by the log's time. It now counts blocks, as relays do | `weft-lab chaos --seed 7100 --rounds 22 --retention 10s`, and 7105 and 7111; `go test ./internal/host -run TestAJumpOf` |
| After a pause or partition of under a second, a node took up to 4 s to notice the next group that went down. A duplicate for that group held up its sender's later transactions meanwhile (P5) | One late answer to a ping was taken for overload, and stretched every time-out to three times its delay | `weft-lab chaos --seed 7111 --rounds 22 --retention 10s`, in some runs; `go test ./internal/platform/peers -run TestOneLateAnswer` |
| A sequencer that had failed on a full disk neither ended nor said why, until there was room again. Then it ended | Its relay waited to save its archive first | `weft-lab chaos --seed 7109 --rounds 22 --retention 10s`, in some runs; `go test ./internal/sequencer -run TestASequencerEndsWhile` |
| In an outage of minutes, or with a pool overloaded three times, transactions that touched neither waited for a minute and were refused (P5) | Resends, nonces behind refused ones, and the excess were all checked and predicted, and filled the gateway | `scripts/faults.sh long overload`; `go test ./internal/gateway/txpool -run 'TestWhatWaitsForAGroup\|TestHeavyCalls'` |
| A gateway without room told a duplicate to try again, instead of giving the original's answer. Found by reading | It did not ask the log first | `go test ./internal/gateway/txpool -run TestAGatewayWithoutRoom` |
| A gateway that woke from a pause could refuse a duplicate for a nonce gap, though its original had run (P4). Found by reading | The duplicate joined an older submission, and got a refusal that rested on an answer older than itself. Every refusal but for a used nonce now asks the log anew | `go test ./internal/gateway/txpool -run TestADuplicateIsNotRefusedOn` |
| Past the bound on those who wait, a sender's next nonce was turned away for a group that it did not need, for as long as that was down (P5) | A transaction that had lost its nonce to a rival still stood before it, and the refusal was then remembered as its own | `go test ./internal/gateway/txpool -run TestTheNonceAfterOne` |
| A transaction that needed neither waited for a group that was down or an overloaded contract, for up to 36 s in `review load --flood` (P5) | It stood behind a rival, or a later or lost nonce of its sender, that waited for the group, in a lobby or at the gate | `go test ./internal/gateway/txpool -run 'TestARivalThat\|TestHeavyCalls'` |
| While one group was down past the bound, calls to another were turned away when that was only busy. Found by `review load --flood` | A moment's silence counted as down. It now has to last a second before anybody is refused | `go test ./internal/gateway/txpool -run TestAGroupThatIsOnlySlow` |
| Those who wait could take all of a gateway's room, and then everybody was turned away (P5). Found by reading | The bound missed rivals of a transaction that waits for a group, and excess that another gateway handed over | `go test ./internal/gateway/txpool -run TestWhatWaitsForAGroup` |
| A gateway's memory could grow far past its limits. Found by reading | A lobby kept oversized transactions, questions to a silent log kept theirs after the clients had left, and a group's absence kept senders that no longer waited | `go test ./internal/gateway/submit ./internal/gateway/txpool -run 'TestNothingOversized\|TestWhatWaitsForASilent'` |
| A flood of calls that take 25 ms each stopped the gateways for minutes, for everybody. Found by `review load --flood 1000 --hashes 40000` | Turns and places in a lobby's window end after half a second, so thousands of predictions came to share the cores. Slow functions now get half of the cores, and a place lasts 5 s | That load; `go test ./internal/gateway/txpool -run TestHeavyCalls` |
| A gateway could panic as it stopped | A prediction asked the first relay for code, and a closed network has none | Seen once, when a gateway with thousands of predictions under way was stopped. It has no test |
| A flood of 25 ms calls left a backlog that took minutes | Bounds counted calls and not their work. And a resend of the excess passed for an outage's backlog, which no lobby stops | `review load --flood 1000 --hashes 40000`; `go test ./internal/gateway/txpool -run TestHeavyCalls` |
| A gateway without room could keep 24 GiB of large resends whose clients had left. Found by reading | Resends that it put off were bounded in number, and not in bytes | `go test ./internal/gateway/txpool -run TestWhatWaitsForASilent` |
| A gateway that started in a flood of 25 ms calls was too busy to answer even reads in time for the next 35 s (P5) | A function counted as slow only once a prediction of it had finished, and hundreds began at once and shared the cores. An unknown function now has one predicted first | `review load --flood 1000 --hashes 40000`, killing and starting a gateway; `go test ./internal/gateway/txpool -run TestHeavyCalls` |
| A removed gateway's certificate could still submit, and moved 9,000 ETH with an unsigned transaction | Servers checked the role in a certificate, and never its name. They now admit only the nodes on the list | `go test ./internal/sequencer -run TestARemovedNodeIsOut`; `go test ./internal/platform/node -run TestAGatewayThatWasDown` |
| Whoever had the key of a contract's address could send from it, against EIP-3607 | To keep the sender's group out of a transaction, nobody looked at the sender's code. The sequencer now bars the addresses of contracts | `go test ./internal/gateway -run TestAContractMayNotSend`; `internal/sequencer/order/testdata/contract_sender` |
| A node could copy a snapshot or results from a node of another log | The extra connection for bulk did not name the caller's log | `go test ./internal/platform/rpc -run TestAConnectionApart` |
| One second of a wrong clock stopped `block.timestamp` for a year, and relays stopped pruning | The leader stamped whatever its wall clock showed, and relays dated the hosts' reports by the log's time. It now stamps the median of clocks whose jumps have lasted, and they count blocks | `go test ./internal/sequencer -run 'JumpOfEveryClock\|WrongClock'`; `go test ./internal/sequencer/clock`; `go test ./internal/relay -run TestPruningGoesOn` |
| Sequencers whose rules differed, if only in a constant, would have derived different logs, and nobody would have noticed. Found by reading | Raft replicates records, and nothing compared what became of them. Batches now form a hash chain that sequencers and relays check, and the rules have a version | `go test ./internal/sequencer -run DerivesAnotherLog`; `go test ./internal/relay -run NeverJoinsTwoLogs`; `go test ./internal/sequencer/order -run Golden` |
| A host set a healthy store of another release aside as corrupt | No format had a version, so whatever did not decode was damage | `go test ./internal/ops/roles -run AnotherRelease` |
| `weft status` said "Every node is healthy" while the log stood still for good, and while saved transactions went void for ever | It asked only whether nodes were ready. The leader now tells how long ago the log grew and why, which saved transaction is oldest or most often void, and which gateway it does not hear | `go test ./internal/ops/roles -run TestStatus`; `go test ./monitoring` |
| In the tests only: `forge script` once hung for 100 s, [on anvil](a-hang-of-forge-script.md) and not on Weft | anvil never runs a transaction whose predecessor is mined while it enters the pool. The test now has it mine once all are there | That script on `anvil --block-time 0.1 --mixed-mining`, eight at a time on four cores: 34 of 597 runs |
| In the tests only: `go test` reused a pass after the binary under test had changed | It tracks only the files that a test's own process looks at, and `go build` is another process | `go test ./e2e -run Swap` twice, with `touch cmd/weft/node.go` between: the second must not say "cached" |
| One `eth_call` of BLAKE2F with millions of rounds made everybody's p99 450 ms | go-ethereum runs all the rounds in one call to assembly, which Go can't preempt, so the garbage collector waited with every other goroutine stopped. Long runs are now in Go | `go test ./internal/evm -run TestGarbageIsCollectedDuringBlake2F` |
| One account's run of large transactions, or one transaction that looked at 4 MiB of code, stopped the log for good | The leader took requests of 32 MiB, followers decoded fields of 4 MiB, and their error was dropped. Decoders now have no limit but the frame's, and a rejected message is logged and counted | `go test ./internal/sequencer -run TestFollowersTake`; `go test ./internal/model/protocol -run 'TestTheLargest\|TestDecoders'` |
| A transaction that looked at more than 32 MiB of code stopped every gateway, also after a restart | Its code went in one request, which the leader refused and the gateway sent again for ever. Requests and code now travel in pieces | `go test ./internal/sequencer -run TestCodeReaches` |
| When gateways died with many large transactions unsettled, none of those was ever taken over | The list of orphans was bounded by count, and passed the size of a frame | `go test ./internal/sequencer -run TestOrphansCome` |
| A call with 21,500 gas could do 14 ms of work, and 150 a second made everybody wait 4 to 7 s. Found by an audit | A compiled trace did all its arithmetic before it looked at the gas. Now it pays first for what is slow, and after 128 opcodes at most for the rest; compiling is paid for too | `go test ./internal/evm -run 'TestARunStopsSoonAfterItsGas\|TestCompilingWaitsForGas'` |
| Some of a compiled trace's first checks against the interpreter were counted and never done. Found by an audit | The recorder's own runs used them up. Now a trace is linked in only by a check that has passed | `go test ./internal/evm -run 'TestTheFirstRunThroughEachTrace\|TestAWrongTraceIsCaught'` |
| 27 bytes of code took a gateway to 7 GB in `debug_traceCall` | `callTracer` copies each call's input, and gas pays for that input only once. A trace now stops at 16 MiB | `go test ./internal/gateway -run TestTracesStop` |
| Logs of 1 MiB made every replica grow by gigabytes, and another client's filter stuck | The bound counted events and not bytes, and a reply too large for a frame was asked for again. Events now come in pages | `go test ./internal/gateway -run TestLargeLogs`; `go test ./internal/gateway/chain` |
| 142 WebSockets that each began a message shut a gateway for everybody | Nothing ended a half-sent message, and one client could hold all the memory for requests | `go test ./internal/gateway/jsonrpc -run 'TestHalfSent\|TestStalled'` |
| One client could take every filter, subscription or connection | No client had a share | `go test ./internal/gateway -run TestOneClient`; `go test ./internal/gateway/jsonrpc -run TestOneClient` |
| Receipts could fill a gateway's memory: 1,000 duplicates in a batch, or any number on sockets that nobody read. Found by reading | Only the replies to reads were counted, and each socket could be owed 256 MiB | `go test ./internal/gateway/jsonrpc -run 'TestReceiptsCount\|TestRepliesThatNobody'` |
| A filter lost its events if their reply was too large to send. Found by reading | It moved on before the reply had room | `go test ./internal/gateway -run TestAFilterKeeps` |
| One transaction could make the log, a gateway and each participant hold 150 MiB of code | Looking at 24 KiB costs 2,600 gas. A run may now look at 2,048 different codes | `go test ./internal/evm/execute -run TestTheCodeLimit`; `go test ./internal/gateway -run TooMuchCode` |
| A transaction that read 6,300 empty accounts took 28 s | Eight rounds of guesses covered 16,384 keys, and the rest were fetched one by one | `weft-lab chaos --seed 1`; `go test ./internal/gateway/dryrun -run TestTheMostKeys` |
| Tracing a call that could not start said "invalid number of calls" | The tracer was asked for the result of a run that never began | `weft-lab chaos --seed 5 --rounds 1 --rate 100`; `go test ./internal/gateway -run TestTracesStop` |
| Accounts with no funds put 500 MB on each replica in 20 s, and status said that all was well | Gas is free and nothing counted state. Teams now have quotas, and disks are watched | `go test ./internal/gateway/quota ./internal/ops/teamadmin`; `go test ./internal/platform/health -run TestAFullDisk` |
| An API key that was taken out of the cluster file kept working | Gateways read the keys only at their start, and checked a WebSocket's only once | `go test ./internal/ops/teamadmin -run TestARevokedKey` |
| A team that added 100 MB was charged 34 | The charge was worked out from an outcome's changes, which hosts leave out of a receipt. The outcome now carries the sum | `go test ./internal/ops/teamadmin -run TestATeamIsCharged` |
| A sequencer's memory grew with every sender, and one whose snapshot passed 4 GiB could not be joined | Nonces were a map, and all of it was in each snapshot | `go test ./lab/senders -bench . -benchtime 100000000x -timeout 2h -v`; `go test ./internal/sequencer -run TestNoNonce` |
| Without a quorum, `weft node remove` hung for 30 s and did not say why | It waited for a leader in silence | `go test ./internal/ops/teamadmin -run TestWithoutAQuorum` |
| The first call of the point evaluation precompile held a node's worker for 2.5 s, for 50,000 gas. Found by timing every precompile | go-ethereum first loads the whole trusted setup. A proof needs one point of it, which is now a constant | `go test ./internal/evm -run TestPointEvaluation` compares the two; it does not time them |
| A generator that was interrupted could still hand over the records that it had, so part of its share passed for all of it | Closing its connection raced with the delivery | `go test ./lab/bench -run GeneratorThatDies` |
| Ponder and Subsquid stopped at the first plain transfer, and `ethclient` could not find a block by the hash that it computed | A block's bloom was all ones, its hash was not its header's, and voids left gaps in its indices | `go test ./e2e -run TestIndexers` |
| `eth_getLogs` for a whole block timed out while any group was paused | It waited for every group, though the log can reproduce their events | `go test ./internal/gateway -run TestLogsAndReceiptsOutliveTheirGroup` |
| viem took 100 ms for each send | It asked for the latest block, which waits for its end. It now finds `eth_fillTransaction` | `go test ./e2e -run TestViemSends` |
| A transaction that was sent to two gateways was charged twice | Each charged for the outcome that it gave its client. Now only the one whose submission got the position does | `go test ./internal/ops/teamadmin -run TestADuplicateIsNotCharged` |
| Thousands of calls that chase pointers could each keep tens of megabytes while they waited for state. Found by reading | Only runs that were computing were bounded. Now 32 may wait, and the others start again | `go test ./internal/gateway/dryrun -run 'TestFewRuns\|TestACallsState'` |
| A duplicate of a transaction that had just run was refused with "nonce too low" (P4) | The gateway had the receipt from a lease holder, so it knew the nonce was used, but searched a relay only as far as it had itself heard of the log. A refusal now waits for the leader's word | `weft-lab sim`, seed 83 when it was found |
| A slow call that reads the block's number was predicted again and again, always too late | Runs aimed ahead by an estimate from gas, and a run that ended too late did not count as a missed block | `weft-lab sim`, seed 98 when it was found |
| Overloaded with heavy calls, a gateway finished one transaction for every 12 to 50 runs | It ran each as it came, though its sender's earlier ones were missing, and shed it before its turn | `weft-lab sim`, seeds 7 and 417 when it was found |
| A gateway kept more waiting transactions than `waiting` allows | One that was under way at the age of one second was given room for good | `weft-lab sim`, seed 230 when it was found |
| Once hosts answered from their disks, a chain of attempts was confirmed one link a round trip | Such an answer has no outputs, and the next attempt was asked about again only when that one was final | `weft-lab sim`, seed 465 when it was found |
| Runs could see another value of a key than the overlay had, and so never stand | An attempt that ended after a later writer left its guess in the cell without showing it to runs | `weft-lab sim`, seed 566 when it was found |
| A slow call whose keys follow the block never finished, and was never refused | It had used up its patience by the end of its run, so it gave up its locks for the last fetch, and lost its run in the line | `weft-lab sim`, seed 124 when it was found |
| An unfunded transfer with a high gas limit was put in the slow class | The frame that is made up for tracers has no gas, which the budget's meter took for all of it being spent | `go test ./internal/evm -run TestAnUnfundedTransfer` |
| Thousands of calls whose slots follow the last call and the block's number never got a receipt | A batch outlasted the block that it was predicted for, and its voids filled the next. An attempt now names its block, and is placed only there | `go test ./internal/gateway/txpool -run TestABurstWhose` |
| A transaction that ran for longer than a block, and whose slots follow the block's number, was tried for ever | Nothing bounded its voids. Once the log did, it was still never on time: each run aimed at a new block, and so met new keys. A job now keeps to one block, and aims twice as far each time that it misses | `go test ./internal/gateway/txpool -run TestARunLongerThan` |
| 33 such transactions that also read a busy pool made everybody's p50 49 s, and 14 s on the pool that never waits | Each ran with the pool's keys leased or locked, and kept them until its block came. A long run now ignores changes to what it only reads | `go test ./internal/gateway/txpool -run TestLongRunsBeside` |
| A transaction that minted and then walked a list of 7,000 stopped other mints for 3 to 8 s, and could take minutes itself | It found one key a round trip, and held the mint's keys meanwhile. A contract's storage is now loaded in pages | `go test ./internal/gateway/txpool -run TestALongWalk` |
| After eight voids, a transaction could be submitted and turned down without end. Found by reading | The sequencer said only "leased", of a key that it merely read, and a gateway that did not know of the voids saw no reason to forward it | `go test ./internal/gateway/txpool -run TestATransactionThatMustBeExact` |
| Calls to a contract that had moved waited for its old group, if that then went down (P5). Found by reading | A cached key learned its group only when it was fetched | `go test ./internal/gateway/txpool -run TestAContractThatHasMoved` |
| A group that answered pings and nothing else held up every later user of the keys that its last entries wrote (P5). Found by reading | Only a failed ping had another group asked for an outcome. The pool's unanswered fetches now do too | `go test ./internal/gateway/submit -run TestAKeyIsNotHeldUp` |
| A transaction or call that walked a list of 7,000 took 8 to 20 s, and stalled the mints of a contract that it touched | Each slot cost a round trip. A contract in which wrong guesses steer is now loaded in pages, and a walk waits for nobody's keys meanwhile | `go test ./internal/gateway -run TestAWalkOver`; `go test ./internal/gateway/dryrun -run TestAWalk`; `go test ./internal/gateway/txpool -run TestALongWalk` |
| 60 heavy transactions a second, each with another selector and sender, made others wait 3 to 8 s | A function was known as heavy by its selector. Now any run that passes a budget of gas goes on in a slow class, one for each client at a time. Hosts run two such entries at once | `go test ./internal/gateway/txpool -run TestHeavyCalls`; `go test ./internal/host -run TestOnlyLongRuns` |
| 128 heavy `eth_call`s of one client made everybody's calls wait for seconds | All calls stood in one line for the cores, and one that chased pointers needed no core at all | `go test ./internal/gateway/dryrun -run TestAFloodOfHeavyCalls` |
| On a busy machine, a node that `weft dev pause` had paused could still answer. `TestAPausedGroupDelaysOnlyItsOwn` failed for it | A process runs on until the thread that got `SIGSTOP` has a core. The launcher now waits for the stop | `go test ./internal/ops/launch` |
| After ten minutes a final receipt became null, as if the transaction had never been sent, and its bytes sent again got "nonce too low" | Relays and hosts pruned it, and nothing else kept it | `go test ./internal/history`; `weft-lab chaos --retention 10s --faults kill-writer,store-away` |
| A sequencer whose disk had failed took up to 0.8 s longer to end while a history node was paused | Its relay waited for that node's answer first | `weft-lab chaos --seed 17 --rounds 25 --rate 150 --retention 10s --faults bit-flip,full-disk,wipe,old-disk,power-loss,isolate,partition,pause,kill,kill-writer,store-away,restore` |
| After the leader's clock went back, a transaction that reads the block waited up to a minute | Its run aimed at a time on the old clock, and passed for one that was early | `weft-lab sim`, seed 46 when it was found |
| A few voids in a sender's long chain left hundreds of its transactions to go one round trip at a time | Each void took all the later attempts with it, until all had to be exact. A sender now has a window that shrinks with each void | `weft-lab sim`, seed 248 when it was found |
| A nonce gap was refused only after a minute, on a network where nothing else was held up | A transaction that waited for its nonce at the holder of its sender's lease counted as trouble at the gateway that had forwarded it, so gaps kept each other waiting | `go test ./internal/gateway/txpool -run TestNonceGapsDoNot` |
| A transaction whose turn had come waited up to 3 s for its sender's next probe | News of the next nonce from a turned-down submission, or from a confirmed question, woke nobody. `Pool.Check` now demands that no job waits without a reason | `weft-lab sim`, seeds 17 and 23 when it was found |
| On a starved machine a backlog never drained, while the gateway's cores stood idle (P5) | Every attempt took over 50 ms, for reasons other than the backlog, so its window stayed at 64. Slow now means twice as long as attempts take with a small window | `weft-lab chaos --seed 500 --rounds 6 --rate 500 --rtt 2ms --hostile=false` on a busy machine; `go test ./internal/gateway/txpool -run TestABacklogDrains` |
| A sender's unfunded transfers were refused one every 20 ms, and a transaction whose predecessor had been turned down waited for a probe | Neither was woken when the one before it left | `weft-lab sim`, seeds 2827 and 2675 when it was found |
| 4,000 rivals a second for one nonce made everybody at that gateway wait for 0.3 to 1.5 s | Each step of one looked at all the others. A gateway now keeps 16 | `go test ./internal/gateway/txpool -run TestRivalsForOneNonce` |
| Calls that return 230 KB, behind a missing nonce, took a gateway to 2.7 GB in 4 s | A waiting job kept the output and the events of its last run, and nothing counted them | `go test ./internal/gateway/txpool -run TestAWaitingTransactionKeeps` |
| One client could stop a gateway, with 4,096 calls chained to a few that were cheap as predicted and long at their hosts | The bounds on unfinished attempts and on the backlog were common to all. What the largest client has under way now counts only against itself | `go test ./internal/gateway/txpool -run TestAttemptsThatHostsAreSlow` |
| Calls that only read a busy key, and ran for 10 ms, made its writers wait for 0.7 s | Up to 32 of them held or awaited its lock, in order of arrival. A client whose slow runs keep others waiting now takes its locks one job at a time, and last | `go test ./internal/gateway/txpool -run TestSlowReaders` |
| One call that walked through 300 contracts and then read a busy key stopped its writers for seconds | Each block that passed during the walk doubled how far ahead it aimed, up to 45 s, and it kept its locks until that block came | `go test ./internal/gateway/txpool -run TestACallThatAimsFarAhead` |
| While predictions kept being wrong, a long chain was confirmed one round trip at a time, with 30 questions about each attempt | Every question assumed the predicted inputs again. After four, the host now finds them itself | `weft-lab sim`, seed 4057 when it was found |
| A slow entry was run again for each repeated question, and its answer always came too late | A speculation did not use the last one on the same inputs | `weft-lab sim`, seed 3986 when it was found |
| A run that burnt a million gas and was then cut short, as at another gateway's key, cost its client almost nothing | It was charged for its keys alone, since an aborted run did not say how far it had come | `go test ./internal/gateway/txpool -run TestARunThatIsCutShort` |
| One `eth_simulateV1` with 2 MB of overridden code kept a core for 14 s, and never reached the slow class | The code was hashed again for each of 2,300 calls, and a call is charged by its gas at most | `go test ./internal/gateway/ethapi/calls -run TestOverriddenCode` |
| Cheap calls that read hundreds of keys each could make hosts look up millions a second. Found by reading | Only their time at the gateway was counted | `go test ./internal/gateway/dryrun -run TestCallsPay` |
| 100 mints a second that were void on purpose made other people's mints wait for 1 to 5 s | Each void spoiled all that had been predicted on top of it, and nothing was charged for that. After a few, others now wait for that client's outcomes instead | `go test ./internal/gateway/txpool -run TestMintsThatAreVoid` |
| A new client's light call took over a second on a gateway with one core | The slow class always had that core first; and the first question about the sender's nonce was put off by half the time that the call had waited for it | `weft-lab sim`, seed 9281 when it was found |
| A transaction 256 nonces ahead was not woken when the first one, which came last, went ahead | The sender remembered having woken that far already | `weft-lab sim`, seed 6055 when it was found |
| A heavy call whose nonce another transaction had taken was told so only at its turn for a core | Only those who waited for a nonce or a group were woken by the news. The test of this was lost with the first core | `go test ./internal/gateway/txpool -run TestTheExcess` |
| A backup reported success for a group that had lost every disk, if its last snapshot was from the genesis | Hosts that the log no longer reached counted as sources, and their empty state was no older than the backup's | `go test ./internal/ops/backup -run StoppedLongAgo`, when its first snapshot is at position 0 |
| A dev network's node could not restart: its port was in use | The machine's ephemeral ports began at 16384, and we chose from up to 18432 | `weft-lab chaos`, seeds 22 and 101, on such a machine |
| A host crashed if it stopped or replaced its store just after a scrape of its metrics or a question about its health | The measurement of its largest contracts runs in the background, and used the database without checking that it was open | `go test ./internal/host/store -run AfterClose` |
| 300 calls that were cheap as predicted, and burnt 15M gas on the real value, made another client's long call wait for 7.7 s | Nothing bounded an entry's gas but its transaction's limit. An attempt now claims its gas, and is void beyond that | `go test ./internal/gateway/txpool -run 'TestAnAttemptThatUsesFarMore\|TestAClientHasLittleGas'` |
| A run that sent value it lacked to a precompile could be stopped at a budget that it would not have passed | The precompile's price was counted, though it never ran. That only moved the run to the slow class, but with claims of gas it would have made an exact attempt void | `go test ./internal/evm -run TestAPrecompileThatIsNotRun` |
| A call that was open when its node stopped sometimes ended as *failed*, and not as *unreachable*, which says that it may have run | Its handler's "context canceled" could leave before the connection closed | `go test ./internal/platform/rpc -run EndsWithItsConnection`; `-run OpenCallsFail` failed 16 times in 3,000 |
| Two addresses together could fill a gateway's overlay, and stop everybody else there | Only the client with the largest backlog was kept apart. Now each client has an equal share | `go test ./internal/gateway/txpool -run TestAttemptsThatHostsAreSlow` |
| Waiting transactions that had read many slots took 40 times the memory that they counted for | A run's keys were not counted in its client's bytes | `go test ./internal/gateway/txpool -run TestWaitingTransactionsKeepNoKeys` |
| A burst of 60,000 transactions from one client held up others for 2 to 5 s | Each call of a batch had a goroutine, and then joined one queue with all else that the pool hears. Both are served in order of arrival. Clients now take turns at both | `go test ./internal/gateway/jsonrpc -run TestABurstOfBatches`; `weft bench --attack batches --attack-rate 60` |
| New code in a busy contract held up ordering for 50 to 90 ms | Each entry that a host had ready fetched the code for itself, 4,000 requests in all, and each made a relay write its archive first | `go test ./internal/host -run TestCodeThatManyRuns` |
| A node's 64th, 128th or 256th descriptor held up all its new connections for 25 ms, mostly as load began | Linux waits for every core when it doubles a threaded process's table of descriptors. A node now grows it at the start | `go test ./internal/platform/node -run TestTheDescriptorTable` |
| A transaction behind a nonce gap could wait many times 5 s before it was refused, on a healthy network | Its sender's lowest nonce is submitted without asking. That counted as progress though it was turned down, so each resend or refusal began the wait anew | `go test ./internal/gateway/txpool -run TestAttemptsThatAreTurnedDown` |
| 50 calls a second, each of which read 200 balances, took others' p99 at that gateway from 14 to 305 ms | A key's tag left out the first four bytes of its address, so a client could put any number of keys in one bucket of the cache | `go test ./internal/model/entry -run TestATagDependsOn` |
| A transaction that read many keys waited for as long as another gateway kept writing them, even if it was saved | It fetched until none had a write under way, which was never. After three fetches it now makes do with old values or, if it must be exact, leases and locks the keys | `go test ./internal/gateway/txpool -run TestAReaderOfManyKeys` |
| A client with 512 unfinished attempts on a key of its own could stop the writers of any key that it can read | Its next transaction waited for that key at the front of the other's queue. A full key now closes its line instead | `go test ./internal/gateway/txpool -run TestWaitingForAnOverloadedKey` |
| A gateway crashed when a rival for a nonce left a key's line, if 64 later nonces were queued | They left with it, which deleted the line that it then used | `go test ./internal/gateway/txpool -run TestARivalThatIsRefused` |
| Mints behind a nonce gap, or through code that the log lacked, made other people's mints wait for 0.25 to 0.5 s | The sequencer turned each down, which spoiled all that was predicted on top of it, and only voids were charged for that | `go test ./internal/gateway/txpool -run 'TestMintsBehindANonceGap\|TestMintsThroughNewCode'` |
| Mints that then followed a list from where the counter points made other people's mints wait for seconds | Each kept its locks for a fetch at each link, and only runs were charged. A client that gave way also still filled the key's line. It now waits in a line of its own | `go test ./internal/gateway/txpool -run TestMintsThatFetchInTheLane` |
| A key could have twice its bound of unfinished attempts, or more | Attempts that the sequencer had turned down came back past the key's line, though others had filled the key meanwhile | `go test ./internal/gateway/txpool -run TestUnfinishedAttemptsAreBounded` |
| Calls on a few contended keys of one client's own, sent through other gateways, stopped everybody else at the keys' holder | Jobs with locks had the cores first, in order of arrival, and a chain kept its core for as long as jobs joined it. They now take turns by client, and leave others a quarter | `go test ./internal/gateway/txpool -run TestAFloodOfSlowCallsInTheLane` |
| After a few slow calls, a client got no turn on a key for as long as another flooded it | Its job queued behind all others, and stayed there when the client had long paid | `go test ./internal/gateway/txpool -run TestAClientThatHasGivenWay` |
| Forwarded calls that had read 500 slots took 40 times the memory that they counted for at the holder | The keys that came with one were not counted, and its request kept them for as long as it waited | `go test ./internal/gateway/txpool -run TestTheKeysOfOffered` |
| All gateways stalled together for seconds, once they had heard of half a million keys | Every shard of their tables of guesses grew fourfold at the same moment. The tables now grow by one bucket at a time | `go test ./internal/attempt/cache -run TestGuessesOutlive` |
| An update with a wrong value could make an exact attempt void | It replaced the value of a witness for the same position, so the attempt was not predicted on what it carried | `go test ./internal/attempt/cache -run TestAnUpdateDoesNotOverride` |
| On a very busy machine, a call failed with "group 3 does not answer" though every node was up | If a fetch of code took 0.1 s and the group then missed a ping, a call gave up. It now waits, as it does for a key | `go test ./internal/gateway/dryrun -run TestACallWaitsForCode`; seeds 16 and 17 of `weft-lab chaos`, with nearly three times as much work as cores |
| After every disk was wiped and one group restored, an old transaction ran a second time | A backup did not record its log, so the restored host followed the new one from the same position. The backup and the restored folder now have the log's name | `go test ./internal/ops/backup -run TestABackupBelongsToOneLog` |
| `weft restore` succeeded, and a payment that had a receipt was gone | It stepped over a gap in history that lay before `droppedBeforeBlock`. It now checks that the segments have every position after the snapshot | `go test ./internal/ops/backup -run TestRestoreFailsAcrossAGap` |
| Behind a load balancer, viem's `watchContractEvent` heard 38 of 60 events and reported no error | A filter lived on the gateway that made it, and viem answers "filter not found" with a new filter. Three gateways now keep each | `go test ./internal/gateway -run 'TestAFilterIsPolled\|TestAFilterOutlives'` |
| A poll that only timed out would have made viem drop its filter, and miss events. Found by reading | It had the same code as "filter not found" | `go test ./internal/gateway/ethapi -run TestOnlyALostFilter` |
| On `weft init`'s defaults, one client without a key left another 13 of about 1,490 transfers, and after 25 minutes every new wallet was refused for good | All keyless clients drew on one quota of gas and state, first come, first served. Each IP address now has a share of both | `go test ./internal/gateway/quota -run 'TestGreedyAddresses\|TestOneAddress'` |
| A team's account of state rose for ever if another team's transactions cleared what it had added | Cleared state was credited to the team that cleared it, or to nobody | `go test ./internal/sequencer/teams -run TestClearedState` |
| The console showed the busiest teams' names, quotas and use to anybody | It served the operator's whole report | `go test ./internal/ops/teamadmin -run TestATeamSponsors` |
| 2,000 subscriptions that matched nothing took everybody's p99 from 35 ms to 10.7 s | Each polled the hosts 20 times a second, and one without an address polled every group. A gateway now follows events once | `go test ./internal/gateway/subscriptions -run TestTheCostDepends`; `weft bench --subscribers 20000` |
| `eth_getLogs` gave 415 of 1,999 logs with no error, and a restore lost a payment, after the operator set `history.droppedBeforeBlock` | The catalog forgot the gaps before that block, so reads went across them. The setting now changes no answer | `go test ./internal/history/catalog -run AGapIsAnError` |
| A receipt became null after old segments were dropped and a history node got a new disk, or in a network without history | A node said "no such transaction" without having every index, and refilling copied no indexes | `go test ./internal/history/... -run 'ANewStoreGets\|NeverNull'` |
| A receipt became null after old segments were dropped and one bit of their index flipped | A damaged index was deleted to be made again, though its segments were gone. An index now goes only when others are known to cover it | `go test ./internal/history/catalog -run 'IsKept'` |
| Relays pruned blocks that history had lost, and so the last copy of them | History reported its last block, whatever it lacked before that. It now reports its first gap, and fills it from the relays | `go test ./internal/history -run 'ALostStore\|ALostSegment'` |
| History sealed a receipt that differed from the one given, and only logged it | It compared only the verdict and the gas, only if the settlement came within a second, and went on | `go test ./internal/history -run 'DiffersFromTheOneGiven'` |
| One IP address could still use up a shared quota of state, by clearing what another quota had paid for. Found by reading | Its count fell by all that it cleared, though the quota's did not | `go test ./internal/gateway/quota -run TestClearingOnAnotherQuota` |
| A restart of a gateway cut off its calls in flight, and a load balancer sent it more until it was gone | SIGTERM closed every connection at once | `go test ./internal/gateway -run TestARollingRestart`; `go test ./internal/gateway/jsonrpc -run TestADrain` |
| A replaced certificate of the operator could still add teams, for 20 years | Nodes let in any certificate with that role. The log now holds the lowest serial number that is valid | `go test ./internal/ops/membership -run TestAReplacedOperator` |
| `weft verify` failed on any network older than its retention | It read only the relays and the hosts. It now reads history too | `go test ./e2e -run TestTheDrill` |
| No backup could restore a sequencer, though operators were told to keep one for that | It had neither nonces nor teams, and nothing could start a log from them | The same |
| `cast run` and `vm.rollFork(hash)` failed with "call gas cost exceeds the gas limit (0)" | Foundry replays the earlier transactions of the block, and a system transaction's gas limit was 0 | `go test ./e2e -run FoundryReplays` |
| On a dev network, an added node's ports could be given to another node while it was down | Only the `weft node add` command had reserved them, and it had ended. The launcher now takes them over | `go test ./internal/ops/membership -run PortsStay` |
| At a gateway with one slow core and far more work than it could do, a new client's light call had no receipt within a second (P5) | Jobs that held locks had most of the core, and a job that had waited got a small share of the rest. Now even the signature check waits in a queue that clients share equally | `go test ./lab/sim -run TestNewClientIsServed` |
| A client with a few duplicates and rivals among its transactions was served about 100 a second for good, by a lane that was nearly idle | The lane held for each of a distrusted client's transactions, and only good outcomes ended that. Time now makes up for lapses too | `go test ./internal/gateway/txpool -run TestAClientWithSteadyVoids` |
| Just after one client's burst of 60,000, another's transaction took 0.2 s | All requests reached the pool's loop through one queue | `go test ./internal/gateway/submit -run TestClientsTakeTurnsAtTheIntake` |
| A tenth to a quarter of the attempts on order books and NFT drops were void | A call without a hot key went straight to the log, and wrote a slot that a chain was about to use. Only that slot became hot, and not its contract | `go test ./internal/gateway/txpool -run TestAllCallsOfAContractWithAStructure` |
| Mints waited for a second now and then, while the lane served them one at a time | One taken slot taught the lane to guess that all new slots were taken, and hundreds of mints guessed wrongly three times | `go test ./internal/attempt/cache -run TestOneOddValue` |
| A client on 512 hot contracts got nearly three times as much of the lane as a client on one | Its flows filled the lane's queue, and that shrank everybody's credit | `go test ./internal/gateway/txpool -run TestAClientWithManyFlows` |
| **One client without a key stopped all transactions for 208 s,** with 1,000 calls of `eth_getLogs` that matched nothing | Each had every group search all that it kept, and the hosts went on after the client had left. A search now ends its page after 5 ms, and its time is charged to the client | `go test ./internal/gateway/chain -run TestCostlyReads`; `go test ./internal/host/store -run TestASearchThatIsOutOfTime` |
| Polls of one filter with 5,000 values took others' p99 to 2.6 s, and a client that kept subscribing and leaving held up others' events for 1.6 s | Each counted as one call, though a poll sent 150 KB to each keeper and group, and a subscription took the hub's lock for milliseconds. Both are charged to the same account as searches | `go test ./internal/gateway/share -run 'OneCoreOfWork\|OpenRequests'` |
| `weft node replace` removed the only history node that had the past, and said that its folder was no longer needed | A new node that can't copy from the old one is ready until its first segment shows the gap, and a removal asked only for a ready one. Its store must now reach to where the relays begin | `go test ./internal/history -run TestAHistoryNodeIsNotRemoved` |
| After the history nodes had been replaced, `weft backup --every 1h` copied nothing for up to an hour. After the sequencers had, it would have stopped for good | It took up the list of nodes only before each round of snapshots. It now does so every 20 s, from any node that answers | `go test ./internal/ops/backup -run TestABackupFollowsChanges` |
| With 20,000 subscriptions on a gateway, everybody's p99 was up to half as high again | Each subscription kept a goroutine, and every garbage collection scanned all their stacks | `go test ./internal/gateway/jsonrpc -run TestIdleSubscriptionsKeepNoGoroutines` |
| Asking again and again for a transaction that had emitted 1.4 MB took others' p99 to 4.3 s; a long `eth_feeHistory` to 2 s; traces of blocks to 0.4 s | Each was one call, and only its reply's memory was counted, after the fetch. They are now charged by their size, and a large outcome is fetched at its client's turn | `go test ./internal/gateway/chain -run TestCostlyReads`; `go test ./internal/gateway/share -run TestALargeReplyIsCharged` |
| Sending that transaction again and again took others' p99 to 5.2 s | A duplicate is free, but its outcome was fetched each time, and its receipt encoded on the pool's loop. A large receipt now counts as many calls, and is encoded elsewhere | `go test ./internal/gateway/ethapi -run TestALargeReceipt` |
| Asking again and again for a transaction that had read 7,500 slots took others' p99 to 2.6 s | Each lookup had a sequencer's relay send the whole entry, and counted as one call. It is now charged by its claims | `go test ./internal/gateway/chain -run TestALookupIsCharged` |
| Past the ceiling, with clients that resend, the rate fell to a sixth and stayed there | [Five causes](overload.md), among them early nonces that went round and round, and resends that waited behind each other at another gateway | `go test ./internal/gateway/txpool -run 'TestAResendElsewhere\|TestNoncesFarAhead\|TestNoncesBehind'` |
| A lane that had been paused spoiled its own chain when it woke | It submitted what it had been offered before, which another lane had run meanwhile | `go test ./internal/gateway/txpool -run TestALaneThatWakes` |
| [731](bug-731-a-starting-gateway-called-its-peers-strangers.md) | A gateway that had just started told its peers that they were not on the list | fixed |
| [740](bug-740-a-new-host-made-its-group-full.md) | A new host whose copy did not fit took results instead, and made its group full | fixed |
| [741](bug-741-a-drain-waited-for-a-host-at-its-floor.md) | A drain waited for ever for a replacement at its floor | fixed |
| [742](bug-742-a-given-up-copy-blocks-the-healing.md) | A given-up replacement's folder takes the only room, and blocks the healing | open: [known issue](../docs/known-issues.md) |
| [730](bug-730-a-split-ended-the-old-state.md) | A split ended the old state of half of a group's contracts, and miscounted replicas | fixed |
