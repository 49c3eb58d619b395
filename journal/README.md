# The journal

A page for each decision: the problem, the options with their numbers, the choice, and what failed. A page describes the code
of its time, in the words and folders of its time. [docs/](../docs/README.md) says what is true now.

**† marks a page about mechanisms that are gone.** The gateway's first core had a gate, lobbies, turns, crowds, a home gateway for each sender and a lane,
and the sequencer put off what came "too soon". Its second had locks, an overlay and leases. [Gateways and lanes](lanes.md) replaced them all. Such a page's problems and measurements
are still of use, but not as a guide to the code.

## Bugs

Each numbered bug has a page, `bug-NN-….md`: how it showed, its cause, the fix and its tests, what that cost, and what a reviewer tried. [The list](bugs.md#numbered-bugs) has them all.
Unless its page says otherwise, each of bugs 1 to 77 was found by a reviewer who had written none of the code, and who read and attacked `5f19178`.

## Ordering and delivery

- [Raft on disks that forget](consensus.md): a sequencer may return with an old or empty disk.
- [Six sequencers](six-sequencers.md): a survey that needs no leader, and followers that pass records on. Left out of the product.
- [Changing nodes, and telling logs apart](nodes.md)
- [Machines that run what the log assigns, and a healer](machines-and-healing.md); also certificates without the root key.
- [Full disks](full-disks.md): a reserve, refusals before ordering, copies from a store that can't write, and a planner that counts bytes.
- [A chain moves in](import.md): importing a dump of any size, and the first block's number.
- [Bringing recovery, machines and imports together](merging-operations.md): eleven faults that no test of either line met.
- [Versions, forks and upgrades](versions.md); also removed nodes, and senders that are contracts.
- [Freezing version 1](freezing-version-1.md), so that formats may change and what was stored still opens.
- [Version 4's formats](version-4-formats.md)
- [Asking the operator](asking-the-operator.md), where a node can't tell an honest case from one that loses data.
- [The log's time](time.md), when clocks are wrong.
- [100 million senders](senders.md): nonces on disk, and a snapshot that travels in pieces.
- [The relay and its archive](relay.md): storing the log, and giving each group its part.
- [A slow relay](slow-relays.md): followers move to one that keeps up, and return.
- [The archive in segments](archive-in-segments.md), and parts that are not decoded; [a relay, when hundreds catch up](catching-up.md).
- [The record's format, and a pipelined applier](log-format-and-applier.md): a prototype for 100,000 tx/s.
- [The log's format and pipeline, as built](log-pipeline.md): three times the sequencers' rate, and records of under half the size.
- [The time of ordering, and the cost of wake-ups](the-time-of-ordering.md): no step is large, and fewer hops gained nothing.
- [The sequencers and history, with slack at 100,000 tx/s](sequencers-at-100000.md): rules that read less, a short tail (left out), and a zone that returns.

## Execution and state

- [How call results travel](call-results.md) between groups. † In part: the lane and the gate.
- [The hot pool's chain](hot-chain.md): 10,000 dependent swaps a second, across machines. † In part: "too soon".
- [Trade-offs built both ways](trade-offs.md) † In part: the lane and its leases.
- [The EVM adapter](evm.md): making go-ethereum touch only what a contract can see.
- [Straight-line programs](straight-line-programs.md) †, and the [compiled traces](compiled-traces.md) that replaced them.
- [The finisher as a dataflow executor](the-finisher.md): chains without predictions, replays after ordering, and inputs that come with the admission; [borrowing other nodes' entries](bug-373-finishers-borrow-entries.md). † In part: the replays.
- [Two runs before a receipt](two-runs.md): who makes the second, what it costs, and a fallback that fed itself.
- [Two runs before a stored result](two-runs-at-hosts.md): one rule for hosts and history, and the ways of comparing that it replaced.
- [Who signed it](signers.md): which senders a second machine must recover, and a refusal that the simulation found.
- [A second reading of two runs](a-second-reading-of-two-runs.md): nine faults, and the tests that had become weaker.
- [A reading of shared runs, spills, uploads and deadlines](a-reading-of-the-newest-code.md), and of the tests that changed with them.
- [The cost of one run](the-cost-of-a-run.md), and [slices](slices.md): replaying only what depends on the run before. † The slices.
- [Nodes on a crowded machine](crowded-machines.md): fewer cores for each, and a third pass over the CPU.
- [The store](store.md): a host's state on disk, and reads of the past.
- [The busy store](the-busy-store.md): spills beside `Apply`, tables that are written once, and cold reads.
- [History](history.md): a receipt is for ever, in segments in object storage.
- [History at 100,000 tx/s](history-at-100000.md): no serial stage.
- [Gaps in history](history-gaps.md): a gap is always an error, and history stops at a receipt that differs.
- [Receipts that can be proved](checkpoints.md): roots only when somebody asks, and one key for one history.
- [Archive hosts](archive-hosts.md): old state from block 0, on a host that never prunes and is built from history.
- [Rebuilding, voting and backups](rebuild.md)
- [Bringing back a whole network](recovery.md); also verifying from history, and revoking the operator.
- [Recovering without a backup](recovery-without-a-backup.md), and asking where a recovery can't tell.
- [Backups that hosts upload](uploaded-backups.md), and going back to a time.
- [One of each](setting-data-aside.md): steps, syncs, owner marks, and setting bad data aside.
- [Comparing settlements, and stopping their source](quarantine.md)
- [Moving a contract](moves.md) to another group, under load.
- [Splitting, removing and balancing groups](splitting-and-removing-groups.md)

## Gateways and lanes

- [Lanes](lanes.md): one serial loop for the hot keys, fed by credit.
- [Forerunners](forerunners.md): nodes without state that run the whole log, and three wrong guesses about what bounds them.
- [Second runs beside slow machines](second-runs-beside-slow-machines.md): forerunners read the leader, what they wait for, and a fallback in proportion.
- [What a receipt waits for its second run](the-second-runs-wait.md): long polls at two hops, and the stream that replaced them.
- [Several cores within one lane](running-ahead.md)
- [Dividing the lane](dividing-the-lane.md): what is really contended on `peak`, and six ways to run it on many workers. A prototype.
- [Workers that never wait, and repairs that follow readers](lane-workers.md): what was built of it, and why it gives twice the rate and not five times.
- [The short path, and several loops](short-path.md): most calls on hot keys need no prediction, and the rest then fall apart by protocol. † In part: [steady calls](steady-calls.md) replaced the short path.
- [Predictions behind a backlog](predictions-behind-a-backlog.md): why workers threw away runs on a loose pool, and rehearsals, which gained nothing.
- [The lane's waste](the-lanes-waste.md): the causes of its voids and needless predictions under load, and several lane nodes on paper.
- [A gateway's attempt never waits for another node's](independent-attempts.md)
- [Who runs an entry for its receipt](runs-after-ordering.md)
- [A pool for every four cores](pool-shards.md), and where a sender's nonces meet.
- [One kind of admission](one-kind-of-admission.md), and why an overload carried nothing.
- [Work that an overload adds](work-that-overload-adds.md), and [the cost of the pool's loops](the-pools-loops.md).
- [Shocks, timed](shocks.md): which targets are met, and a paced release that was left out.
- [Several lanes](several-lanes.md): one division for nodes and loops, which the named lane plans and the sequencers name.
- [The keys behind a counter](keys-behind-a-counter.md), which a bundle's gateway now finds for the lane.
- [The awkward traffic](awkward-traffic.md): drops that begin cold, makers, full bundles and bursts, and the ways in which the lane stalled on them.
- [Resends at other gateways](resends-at-other-gateways.md), which halved an overloaded network's rate.
- [Deadlines, replacement, and refusals that say whether they are final](deadlines-and-replacement.md)
- [A reason for every wait](a-reason-for-every-wait.md): `weft_status` and `weft_hotKeys`.
- [A stream that keeps up](a-stream-that-keeps-up.md): every transaction with its changes, from any position.
- [Sponsoring one user](sponsoring-one-user.md), and wallets that batch their calls.
- [Merging the gateway](merging-the-gateway.md): what shards and inboxes would have broken, and how a waiting transaction is replaced.
- [Why a backlog fed itself](overload.md): resends, credit, and two windows that we had not seen.
- [Senders that change nodes](senders-that-change-nodes.md): a trip to the log for each nonce, ties between families, late witnesses, and lanes that lose time.
- [Draining a pause](early-nonces.md): early nonces, and flows for what comes late.
- [Contracts that hold a structure](structures.md), and a guess that a gateway had spoiled.

## The gateway

- [Predicting on an overlay](overlay.md): the second core, for contracts whose state decides their keys. †
- [Which gateway predicts what](leases.md): leases, and why they merged too much. †
- [Steady calls skip the lane](steady-calls.md): permits that samples renew, and a window that all of a gateway's clients share.
- [Which keys are hot](hot-keys.md), and why a backlog must not change that.
- [Taking the readers off the leader](the-feed.md): pages of updates that are encoded once, heads through relays, and gathered witnesses.
- [Telling gateways what the others write](updates.md): a feed of updates, in place of three rules that guessed.
- [Doing less at the lease holder](holder.md), and why a backlog drains slowly. †
- [Who steps the pool](pool-loop.md): a mutex, a spin lock, or one goroutine. †
- [Admission by age](admission.md)
- [Four ways to starve others](fair-shares.md): claims of gas, equal shares of the overlay, keys in bytes, and bursts.
- [Switching off each rule of admission](switching-off.md): each was missed, and half had no test. †
- [Keys that steer nobody](loose-keys.md): where the second core was slower than the first, and a cure that failed twice. †
- [Predicting claims](prediction.md) without holding any state. † Its snapshots, lane and leases; claims and witnesses remain.
- [Reads, unseen state and floods](reads.md): pages of slots, fair cores for calls, and the round trips of `latest`.
- [Many calls at once](gathered-reads.md): why 50,000 calls a second stopped the transactions too.
- [Reads that cost other nodes](costly-reads.md): how searches for events stopped a network, and how they are charged.
- [Waiting outside the log](gate.md), [a gateway that a backlog cannot sink](gateway.md), and [an overloaded pool](overload.md): the first admission control. † All three.
- [Sizes](sizes.md): limits that nest, the limit on code, and a share for each client.
- [`dynamic` while a group is paused](dynamic-under-a-pause.md): what it means to touch a group. † Its remedies; the meaning remains.
- [Teams and quotas](teams.md); also the largest contracts, full disks, and the release.
- [Wallets](wallets.md): sponsors, a share for each IP address, and who is credited for cleared state.
- [Serving JSON-RPC](json-rpc.md)
- [Blocks that tools accept](blocks.md), when a receipt can't wait for its block; and a quick send from viem.
- [Filters behind a load balancer](filters.md); also why a header's bloom was zero. † Its keepers, and that bloom.
- [Following events once](subscriptions.md), for 20,000 subscriptions.
- [Draining a gateway](draining.md), for a rolling restart.
- [A starved gateway](a-starved-gateway.md) forwards its sends.
- [Asking the fastest replica](the-fastest-replica.md): a mean for each machine, and early hedges.
- [EIP-7702](eip-7702.md): the sequencers decide each authorization, and ordinary calls pay nothing.
- [A bundler on its defaults](bundlers.md): tracers in JavaScript, each in a process, and the well-known contracts.
- [The rest of the standard](standard-methods.md), and replies that are streamed or compressed.
- [An explorer](explorer.md): an index of addresses from the claims.
- [Where the console's figures come from](console.md)
- [Health means progress](health.md)
- [A machine that keeps freezing](a-machine-that-freezes.md) loses the lead, or the lane.
- [A leader that loses its time in short stops](a-leader-that-loses-time.md) hands over too.
- [One table of health](one-table-of-health.md), and replacing a leader or a lane that is slow.
- [A hang of `forge script`](a-hang-of-forge-script.md)

## Cost and scale

- [The baseline](baseline.md): the first complete version's figures. †
- The first core's results, on [one machine](first-core-results.md) and on [separate machines](first-core-scale.md). †
- The second core's [first results](second-core-results.md) and [its last](second-core-last-results.md). †
- [The first results of gateways and lanes](lanes-first-results.md)
- [The first release's results](results-of-the-first-release.md), with every run and target.
- [What the fixes of version 2 cost](the-cost-of-version-2.md)
- [Reads at the front door, and the whole after the rebuild](the-front-door.md), against the first release.
- [The rebuilt main path on separate machines](first-run-of-the-new-path.md)
- [Separate machines, with the lane's short path](runs-with-the-short-path.md): two collapses, and what limits `peak`. †
- [The last runs on separate machines](final-runs.md): the rates that hold, faults, a large state, and what stolen time is.
- [The results of the faster design](results-of-the-faster-design.md), before its merge.
- [Where the time goes](where-the-time-goes.md) at full size, beside the limits.
- [Forerunners on separate machines](forerunners-on-separate-machines.md)
- [The target's runs](the-targets-runs.md): ten minutes at a rate, the three failures, and what ends the rate.
- [Against the third release](against-the-third-release.md), on one machine: every run, and the goals that are missed.
- [Against other versions, anvil and geth](against-other-versions.md), on one machine: the latest build, every run, and what got worse.
- [What would stop 250,000 and a million tx/s](what-stops-a-million.md): each stage, on paper.
- [CPU per transaction](cpu-per-transaction.md)
- [What a quiet host costs](quiet-hosts.md), and [many processes on one machine](many-processes.md).
- [One replica of each group runs an entry](one-runner.md) † Replicas now [share the runs](shared-runs.md).
- [A group's replicas share its runs](shared-runs.md)
- [Hosts' CPU](hosts-cpu.md): quiet groups, the busiest group, and a zone that returns; [hosts without settlements](hosts-without-settlements.md).
- [The hosts' brake](the-hosts-brake.md): a rate, by the middle replica.
- [A token with 20 GB of slots](large-state.md): filling it, reading it, and rebuilding its replica.
- [Cold hosts, wake-ups and the tail of `eth_call`](cold-hosts.md)
- [The ceiling at 400 groups](ceiling.md) † In part: the gate.

## Measuring and testing

- [Checks of the rebuilt main path](checks-of-the-new-path.md)
- [The check of the promises, with the short path](check-with-the-short-path.md)
- [Preparing the last check](last-check.md): what no scenario reached, and a record at full rate.
- [The last check](the-last-check.md): the promises beside the third release's, and what no scenario reaches.
- [The check of the faster design](check-of-the-faster-design.md): no loss and no wrong answer, twelve failures of bounds on waits, and what did not run.
- [A load generator that checks fifteen million answers](load-generator.md), and [sixty million](checking-sixty-million.md).
- [Workloads that don't suit Weft](real-workloads.md)
- [Two workloads that were held back](held-back-workloads.md)
- [Making round trips visible, and measuring against R](measuring.md)
- [Measuring an overload, and the recovery from it](measuring-overload.md)
- [What anvil and geth hold](peers.md)
- [Chaos: what was tested, and what broke](chaos.md) † In part: the lane's bugs.
- [One harness](one-harness.md) in place of three, and where each check went.
- [A five-minute check, and CI in fifteen](quick-checks.md) † In part: tests no longer share cores.
- [Cores of their own](cores-of-their-own.md) for tests on real processes, and [every full run of CI](full-runs.md) since.
- [The first fixes of version 5, measured](first-fixes-of-version-5.md): their cost, and all scenarios.
- [CI on eight cores](ci-on-eight-cores.md), and why the judge missed a host with an old disk.
- [Planted bugs without a race](planted-bugs.md)
- [The simulation](simulation.md)
- [The reviews and checks of the first release](review.md)
- [The check of the promises on version 2](checks-of-version-2.md), and of the tests that changed.
- [The check of the promises on version 3](checks-of-version-3.md), with the cause of each failure.
- [What testers tried and found](testers.md) after the second release, with the [open faults that have no test](testers.md#open-and-not-yet-among-the-known-issues), and [what the fixes cost](the-cost-of-version-3.md).
- [Checks that were loosened](loosened-checks.md), [the later ones](tests-that-were-loosened.md), and which are strict again.
- [A second reading](second-reading.md) of the tests that changed after `48af630c`, and whether those on the fake clock still fail without their fixes.
- [A second reading of the divided tests](a-second-reading-of-the-divided-tests.md): every test of `cb4b4296` still runs but one, and which became weaker.
- [Promises that were weakened](weakened-promises.md) after the first release, and what became of each.
- [The review of the first design](first-review.md) †
- [Testing the pool, and long runs](testing-the-pool.md)
- [Whole networks on a fake clock](fake-clock.md)
- [Tests that failed by chance](flaky-tests.md), and [the later ones](chance-failures.md)
- [CI failed twice, each time in one test of 275](ci-that-passes-every-time.md)
- [The faster design](the-faster-design.md), and [merging the laboratory and the manual](merging-the-laboratory.md).
- [Its merge](the-merge.md): what was decided and found.
- [The merge's tests, read a second time](the-merges-tests.md): three that were weaker, and the old reproducers.
- [Trying to break the merged tree](breaking-the-merge.md): upgrades, recoveries and resends on real processes.
- [Trying to break the fixes that followed it](breaking-the-later-fixes.md): imports, long reverts, streams and the one stop.
- [Searching for older nodes](searching-for-older-nodes.md) on a large network.
- [The layout of the tree](layout.md)
- [The manual](the-manual.md): what was cut, and what a trial of the new pages found.
