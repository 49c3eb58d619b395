# Bug 175: once most clocks have been ahead, `block.timestamp` needs 64 times the error to return

**Fixed: see [the fix](#the-fix).** The sections before that argue that no fix can work, and are kept to show where that went wrong.

## How it showed
[The page on time](time.md) admitted it, and the reviewer of the known limits listed it. It is still so. Three sequencers started with clocks a year ahead, and then again with right ones. The log's time stayed a year ahead.

## Why no fix can work
- **The step can't be refused.** Sequencers whose clocks are all a day ahead have the same disks and clocks as after an outage of a day, and those whose clocks step ahead the same as those whose slow clocks were put right.
  In those cases time must follow. To wait for the operator at each large step would keep a network from coming back by itself after an outage, or else have it run on with a time that is known to be old.
- **It can't be undone.** Receipts and contracts have seen that time, and promise B3 says that it never goes back.
- **A quicker return would not help.** Even a time that stood still would need as long as the error, and blocks would stop with it, since each second has ten.

A minority of wrong clocks (since the fix of [bug 240](bug-240-a-minority-of-clocks-moves-the-time.md)), or a jump of under 30 s, has no such effect. No outcome depends on a clock, and pruning goes on.

## Tests
`TestTheLogsTimeReturnsOnceEveryClockIsRightAgain` shows it, and is expected to fail.

## Review
A second developer looked for a fix, by reading, and found none.
- **More clocks.** Hosts and gateways could be asked too. That changes which majority must be wrong, and machines that share a time server are wrong together. It would also let nodes that clients reach sway the log's time.
- **The machine's uptime, kept in the memo,** would show a step across a restart of the process. It would not show which side of the step is right, so the step must still be followed after 30 s.
- **A quicker return** is possible, and the page passes over it too lightly: a time that ran at half speed would be right after twice the error. But every auction, vesting and rate of interest would then run at half speed meanwhile, and so would blocks.
  That is a choice between two wrong times, and no fix. The test's error of a year would last two.
- **Going back** on the operator's word breaks B3, and contracts that subtract an earlier timestamp from the present one would revert.

## The fix
Two steps of the argument above were wrong.

- *"The step can't be told from a right one."* It can, by any sequencer that kept running: its monotonic clock says how much time has really passed. Only after every sequencer has restarted is there no witness.
- *"Blocks would stop with a time that stood still."* They need not. The rules begin a block whenever the stamp is in **another** 100 ms interval, and take the **highest** second as its time.
  So a stamp that steps back already gives blocks at their usual pace with a time that stands still, and gateways already predict that. We expected a new field in each record and a new rule, and needed neither.
  What had made a standing time harmful, [pruning by it](time.md), has gone by blocks since.

Now each sequencer *reckons* the time from the leader's live stamps and its own monotonic clock, which counts suspension, and sends that with each message. Stamps jump forward only as far as most of those who kept running have reckoned.

| Case | Before | Now |
|---|---|---|
| All clocks jump a year ahead under a running log, and stay there | a year ahead after 30 s | right, and the status names the clocks |
| The same, while the sequencers restart in turn | the same | right |
| All sequencers start with clocks a year ahead | a year ahead | the log waits, and goes on once the clocks are mended |
| All start with clocks up to an hour ahead, which are then mended | 1/64 slow, for up to 64 hours | stands still, for as long as the error and 40 s |
| All were stopped for over an hour, or come from an older backup | goes on | waits for `weft time confirm` |
| A laptop under `weft dev` has slept | behind for 30 s | right at once, since the monotonic clock has counted the sleep |
| Slow clocks are set forward by over 5 s | follows after 30 s | stays behind until `weft time confirm`; the status says so |

The last row and the fifth are the price. The rows come from the tests of `sequencer/clock`, on a clock of their own; no real machine was suspended.

### Choices
- **The operator's word carries the time on the operator's machine,** and counts only if the sequencers' clocks agree within a minute. A bare "yes" would let an operator in a hurry confirm a wrong year. The word is for one jump, and is stored nowhere.
- **Only sequencers count as having kept running.** Hosts and gateways could measure an outage of all sequencers too. But that needs a survey of them before the log opens, and lets nodes that clients reach sway the time.
- **A record can't start a reckoning,** since nothing says how old it is: a sequencer that had replayed yesterday's records would "confirm" that it is still yesterday. Only a leader's message does.
- **A reckoning never falls.** Otherwise clocks that were behind for a minute would need the operator's word to come back.
- **To step back takes a majority that says so, for 10 s.** The old code counted a clock that is not heard as behind, which was safe while the log only slowed by 1/64. With a step it would have let one slow clock stop the time whenever another sequencer was down. Late messages look like slow clocks too, hence the 10 s.
- **Up to 5 s is taken unconfirmed.** Two leaders' clocks may each be a second from the median, and the status complains only beyond 5 s.

### What the fix nearly broke
- The first version measured the gap from the last stamp. After stamps had stepped back with wrong clocks, right clocks then seemed far ahead. It counts from the highest now.
- A log that waited for mended clocks waited 30 s more, because each sequencer distrusts a step of its own clock. A step back before any stamp, or onto the reckoned time, is now believed at once.
- `wasLeftBy`, in `sequencer/rejoin/examiner.go`, tells two branches of a log apart by how their times and blocks relate. While the time stands still that would call a lost branch a stray one, so it is not asked about such times.

### What is left
If every sequencer restarts with most clocks ahead by less than an hour, less the outage, the log takes that. A new log takes any time. So does an operator whose own clock is as wrong.

### Tests and cost
`TestTheLogsTimeReturnsOnceEveryClockIsRightAgain` has lost its mark. It submitted a transaction under the wrong clocks, and now demands that the log waits there. `TestANetworkThatWasStoppedForADayWaitsForTheOperatorsWord` runs the commands on real processes.
The judge of the promises no longer excuses a block's time after a lasting jump forward.
Each Raft message has two more numbers. Reading the clock that counts suspension is a system call, of 0.27 to 0.30 µs in three runs on a busy machine.

## Review of the fix
A second developer tried these on real processes, with shifted clocks.

| Case | Result |
|---|---|
| All clocks are set 20 s forward, and the operator confirms as soon as the status asks | **The command succeeded, and 33 s later the log was still 20 s behind** |
| The same with 10 minutes | **The command said that the sequencers' clocks were wrong,** though they were right |
| The same after the fix, with the leader killed four times from the 29th second on | The command took 30 s, and the log was right |
| The time stands still, 30 minutes ahead | Sealing and pruning went on. Under 3,550 transactions, with each sequencer and the gateway killed once, the judge objected only to the time. **The status said "Every node is healthy"** |

**Bug 342** is the first two rows. A sequencer believes its clock only 30 s after that was set, but the status goes by the clock as it is. The command took any log within 64 s of the operator's clock for confirmed, so it would also have missed a word that was lost with its leader.
It now repeats the word until most sequencers report their clocks within 5 s of the log's time, which is what the status goes by. `TestTheOperatorsWordCountsRightAfterTheClocksWereSet` has it.

A time that stays behind was only a mild note on each clock. It is now a severe problem, and `WeftTimeIsBehind` pages. A time that stands still is named too: clocks were compared with the stamps, which had stepped back, and not with `block.timestamp`.
The last time that stood still is now in the sequencer's notes on disk, since a restart made it forget that `wasLeftBy` can't be trusted there. That rule has a unit test only.

**Considered, and not changed:** to let any one monotonic clock confirm a jump. If most sequencers' virtual machines are frozen, and their monotonic clocks do not count that, the log stays behind although one sequencer has measured the time.
But a time that is behind is mended by one command, and a time that is ahead can't be taken back. A process that is only paused is no such case, since its machine's monotonic clock runs on.

## The first start after the upgrade
At first, a network of the first release that had been stopped for over an hour waited for the operator's word like any other. That hung every script which followed that release's manual, under `weft up` or systemd.
So a log that is still under rules 1 believes the clocks once, as that release did at every start. The tests of the stored network give no word any more, and would hang without this.

## Other nodes measure an outage
A reviewer of the known limits listed three residues: clocks that are under an hour ahead at a restart are believed; an outage of over an hour needs the operator; and so do slow clocks that are put right.

**Fix.** The leader canvasses all nodes after such a restart anyway. Hosts, relays and history nodes now answer with the log's time as they last had it, plus their uptime since. If no sequencer kept running, what most of those say bounds the jump, however long it is. Clients reach none of them.

**Test.** `TestAHostThatKeptRunningMeasuresAnOutageOfTheSequencers` fails without the fix.

**Cost.** To restart only the sequencers no longer brings a log that is behind up to their clocks. `weft time confirm` does.

**Still open.** If every node has stopped, nothing has measured the outage. Clocks under an hour ahead are then believed (`TestClocksThatAreAheadMoveNoTimeAfterEveryNodeHasStopped` is expected to fail), and a longer gap needs the operator.
Slow clocks that are put right still look just like right ones that are put wrong. To slew towards them was not tried: it would let wrong clocks move the time of a running network.

## A stall left the time behind
A tester of that fix hung the sequencers' syncs for 30 s, and restarted them. `block.timestamp` then stayed 30 s behind. A leader that can't commit still answers with its last head, and the other nodes took each answer for the present time.
They now take the time only from a head that is beyond the one before. `TestAReckoningRunsOnWhileTheLogStandsStill` fails without the fix. A node has a reckoning one second later than before.
A second tester made each sync take 20 s, so that heads were new but old, and the time stayed 11 s behind. A reckoning now falls only at the second new head in a row: `TestAReckoningIsNotSetBackByABatchThatWasSlowToSave` fails without that.

## Why the rest has no fix
In one story all nodes stop for a second, and start with clocks 30 minutes ahead. In the other they stop for 30 minutes, and start with right clocks. Every disk, memory and clock is the same in both, so the log does the same.
To take the clocks is wrong in the first, and to go on from the old time is wrong in the second. To wait for the operator would keep every network from coming back by itself after a short loss of power, which both releases promise.
Only a source of time outside the network could tell them apart.

## Machines measure an outage of all processes
A reader of that argument noted that it holds only if the machines restart.

**Fix.** A sequencer's memo now has its reckoning, as an offset from the machine's uptime. If no sequencer and no node that keeps data kept running, what most of those memos say bounds the jump.
Memos come last because one may be of any age. One that is behind the log's last block is ignored, since its sequencer has missed a jump.

**Test.** `TestMachinesThatKeptRunningMeasureAnOutageOfAllProcesses` fails without the fix. The marked test has no memos, and stays.

**Cost.** To restart all processes no longer brings a log that is behind up to the clocks. `weft time confirm` does, and the status asks for it. That includes virtual machines whose uptime did not count a freeze.

## Other roles' machines measure it too
**Fix.** The memo of hosts, relays and history nodes ([bug 96](bug-96-a-log-goes-on-unheard.md)) has their reckoning too. They give it in a new field, `RecalledMs`, since it must count last: it may be of any age, and has only whole seconds.

**Test.** `TestAnotherRolesMachineMeasuresAnOutage` fails without the fix, for each role. The cost is that of the sequencers' memos, in more cases.

**Why the rest has no fix.** Every monotonic clock that the leader can reach and trust is now asked. If all of those have begun anew, the two stories above are again the same in every disk, memory and clock.
Gateways and lanes stay out, because clients reach them. To wait for a machine that may have kept running would stop the log for a group that is down.

## The kernel knows
**Fixed.** "Only a source of time outside the network could tell them apart": most machines have one, and the kernel says whether it is heard. Nothing had asked it.

If nothing has measured an outage, the log now jumps only as far as most synchronised sequencers' clocks say, and no further than a majority of all. With none it [asks](asking-the-operator.md), unless the jump is within the 5 s that a running log takes too.
It keeps asking the other sequencers meanwhile, since NTP may come later than they do. The limit of an hour stays.

- **The test is `adjtimex`'s bound on the error,** which is 16 s until a time service lowers it. The flag `STA_UNSYNC` was the first thought, but chrony clears that only under `rtcsync`. Neither was tried on a machine with NTP.
- **One synchronised clock is enough.** To demand a majority would add waits, and the jump is bounded by the majority's clocks anyway.
- **The time travels in the canvass,** together with the fact that it is synchronised. The clocks in Raft's messages are a tuple, which can't grow amid an upgrade.

**Tests.** `TestClocksThatAreAheadMoveNoTimeAfterEveryNodeHasStopped` has lost its mark, and now says that the wrong clocks are not synchronised. `TestAfterAPowerLossTheLogAsksUntilAClockIsSynchronised` and the scenario `doubtful-blackouts` are new.

**What stays.** A time server that is wrong by under an hour is believed, and a new log takes any time. A machine without NTP needs the operator after a loss of power.
