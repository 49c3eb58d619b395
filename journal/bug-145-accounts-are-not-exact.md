# Bug 145: charges can be lost, made twice, or credited to the wrong team

**Fixed** by [the last design](#charges-from-settlements-credits-from-hosts), which replaced the books, rounds and holdings of the sections before it. The sections are in the order of the work. No outcome, receipt or state depends on the accounts. They decide only what a quota admits.

## How it showed

docs/teams.md has always said so, under "How exact it is". The tester of the known issues listed it, and the developer of the pool checked that each part is still so.

| What | Cause | How much |
|---|---|---|
| Charges are lost | A gateway keeps them in memory until its next report, and the log does not say whose a transaction is | Half a second's at a kill, or all since the last leader. Lost state stays uncharged |
| They are made twice | Two gateways both went unanswered for the same bytes, and neither can tell whose attempt the log took. In doubt the client pays ([bug 69](bug-69-sponsor-of-anothers-contract.md)) | The transactions under way at a change of leader |
| The wrong team is credited | The accounts know what each team has paid for in a contract, but not for which slots | Never more than that contract holds |

## What was tried

These were worked through, and not built.

- **To report a charge before submitting.** Each transaction would wait for one more record in the log. A kill would then leave charges for what never ran, so the error only changes its sign.
- **To charge when adopting.** An adopter does not know the client, nor whether the dead gateway had reported it. And what had been settled before the kill is never adopted.
- **To keep the payer in the log.** Each attempt would name its team and IP address, each settlement would carry gas and growth, and the sequencers would keep the accounts from those. That would mend the first two rows.
  It changes the entries, the settlements, history's format and the sequencers' rules, and would keep every wallet's IP address in history for good. It is the way to go if accounts are ever to be billed.
- **An owner for each slot.** Only that mends the third row. It would add to every stored slot, on hosts that know nothing of teams.

## What is fixed

A gateway that was only *stopped* lost charges too. It made one last report, and if an earlier one was unanswered or had just been interrupted, that was the one. Now it reports until nothing is left, for up to 300 ms as before (`finish`, in `gateway/quota`).

## Tests

`TestATransactionIsChargedThoughItsGatewayIsKilled`, in `gateway/txpool`, showed the first row. `TestAGatewayThatStopsReportsAllItsCharges`, in `gateway/quota`, fails with only one last report.

## Review

A second developer went through the three causes, and found the loss at an orderly stop. None of the three has a small fix. These were worked through, and not built.

- **Unreported charges on the gateway's disk.** To outlast a kill, each admission would be written before its submission. A gateway would then need its disk to take a transaction, and one that is replaced, wiped or has lost power would still lose them.
- **The adopter charges `anonymous`, or the contract's sponsor.** That passes the test, and charges the wrong team whenever the client had a key, or twice if the dead gateway had reported.
- **A gateway in doubt looks up whose attempt it was.** The sequencers know a submission's tag only until it is settled, and the entry does not have it. That is the change to the log above.
- **In doubt nobody pays.** The error changes its sign, and becomes one that a client gains by.
- **Credit nobody when several teams have paid for a contract.** Then the teams together would be charged for state that does not exist, which is promised against.

So the first two rows can be mended, at the price of the payer in the log, and the third at that of an owner for each slot. Neither was attempted: both change the formats that every transaction passes through, for accounts that decide no outcome.

A tester then stopped a real gateway gently five times, each just after four transactions of a team, and all twenty were charged. No report was unanswered then: that case is the test's, which fails with only one last report.

## The log corrects the accounts

A developer then built the payer in the log, for the first two rows. Each submission names its team and its gateway's reports (`protocol.Payer`), and each settlement comes with its growth. Both are in Raft's records only, so entries and history are as before, and have no IP address.

Quotas still go by the gateways' reports. To charge at settlement instead was worked through, and left: a gateway could not tell which of its own charges the account already has, and would admit too much or refuse too soon.
Beside the accounts the sequencers keep a book for each payer: what was settled for the first attempts that named it, less what it reported (`sequencer/teams/books.go`). Without a fault that comes to zero. Otherwise it is the error, and is posted once the payer has nothing unfinished and has been quiet for 2 s.

- A gateway names a team in each report while it holds a deposit of it, so that no deposit is taken for an error.
- It begins a new round of a team whenever it reports with none of that team's transactions under way. So earlier rounds are corrected while the team goes on.
- If the gateway was not heard at the time, the correction is taken back when its late report comes, for up to an hour. After that the report is charged twice for 2 s.

**What is left of these rows.** A team that has something under way at every report of a gateway that lives is not corrected there until that stops. Debts of gas and the shares of IP addresses stay as reported, and a killed gateway's new contracts need the operator to sponsor them. A recovery begins without books.

**Tests.** `TestAnAccountIsExactAfterFaults`, in `lab/cases/clients`, compares an account with the receipts on real processes. Without the correction it lacked 40 transactions after a gateway was killed, and had 6 of 200 twice after a leader was.
`TestATransactionIsChargedThoughItsGatewayIsKilled` asked for a charge at the adopter, which can't know the payer. It now asks for the exact amounts in the sequencers' account, and fails without the correction. `books_test.go` and `rounds_test.go` have the rules.

**Cost.** Submissions, offers, Raft's records and the sequencers' snapshots have new fields, so an older network's folders can't be opened. A transaction takes some tens of bytes more in Raft's log, and two lookups of a book on each sequencer. The speed was not measured.

## An owner for each slot

The third row needs one: a team that clears its own slot and one that clears another's send the same numbers, and only the slot tells them apart. The store for that was built in both places that the sequencers have, and measured on a busy machine. Both failed, so reports were not changed to list slots.

- **In the teams' state,** as a map from 8 bytes of a slot's hash to its team. One team's default quota of 1 GiB took 288 MiB on each sequencer, and 255 ms to copy. The log stands still for that copy at each snapshot.
- **In the table of nonces,** which is on disk. That only grows: after three million slots were filled and cleared again, it had 115 MiB for no state at all. So a team within its quota could fill all the sequencers' disks.
  And the 3,000 slots that one transaction can clear took 8 to 14 ms to look up, from the page cache, which the log would wait for.

Either way each sequencer would keep a record of every slot of every group. On the hosts instead, the owner would be part of each value, witness and outcome, and the payer part of each entry. That was not built.
`TestClearedStateIsCreditedToTheTeamThatPaidForIt`, in `lab/cases/clients`, shows this row, and is expected to fail.

## Review of the corrections

A tester compared four accounts with their receipts on real processes: two teams with keys, a sponsor and the anonymous team. There were three gateways, three sequencers and two groups.
The calls were hot, cold, dear or reverted, their nonces came out of order, and half went out twice, each to any gateway. Between checks, a gateway was killed, paused or cut off, or all were killed; the leader was killed, paused or wiped;
a gateway died with the leader, or while a group was down; and every node was killed at once. Two runs had about 40,000 transactions each. Their sequencers were patched to take a snapshot every 2 s, and to log each correction and a hash of their books and totals.

- Transactions and gas were exact after every fault. So was state, in the run that cleared none. A shorter run of that kind on the unchanged programs was exact too.
- Nothing was corrected while the network was healthy. No node crashed, and the sequencers agreed in all 7,260 comparisons of those hashes. They never had more than 34 books. Thousands of teams were not tried.
- **State was not exact in the run that filled and cleared the same slots through several gateways.** Each team was 400 to 700 bytes too high after the first 9 s, with no fault and no correction, and that did not grow later.
  It fits the credit that arrives before its charge, which the guide lists, and which a book can't see. The guide's "exact" now says so.
- With one gateway, slots that were cleared just before it or the sequencers were paused, or the sequencers killed, were credited once.
- Creations, direct and by a hot factory, were exact after a gateway's death, before and after a recovery. But the recovered account had 670 of 800 transactions: the backup was taken under load, and has the teams as of an earlier moment than its log's end.

The new tests passed ten times, and the one with real processes three times. `TestATransactionIsChargedThoughItsGatewayIsKilled` is stricter than the one it replaced, which took any charge, and it fails without the correction.

## A recovery counts again

**Cause.** The backup copies the teams every 20 s, or at the start of its one round, and the recovered log ends somewhere else. Usually that is later, and the accounts lacked the rest. If history trails, it is earlier, and they had transactions that are lost.
History could not mend that, since it knew no payer. To copy the teams again at the end of a round would only have turned the first error into the second.

**Fix.** Each entry has the number of the team that pays, and history's record has its growth. No outcome reads either. An export of the teams says up to which position it knows how entries have ended, and which of those it does not.
`weft recover` posts the export's books, which leaves just what was settled, and charges for the rest from history (`ops/recovery/accounts.go`, `sequencer/teams/recount.go`). It does that once and saves the result, so every sequencer gets the same seed.
The backup also keeps the last export that its history has passed. If the newest is beyond the recovered log, the settings come from that, and the accounts from the older. A transaction that was saved but has not run keeps its payer, and is charged when it does.

**Left.** Entries that history has dropped or lost can't be charged, and with no export from before the log's end nothing can be taken off. Both give a warning, and never fail a recovery. A team that is newer than the export does not exist afterwards, so nobody pays for it.
History still has no IP address, so shares and debts of gas get nothing added.

**Tests.** `TestARecoveredAccountIsThatOfTheRecoveredLog`, in `lab/cases/operator`, compares an account with the receipts on real processes, after a backup under load. Without the fix it had 0 of 240 transactions with older teams, and 270 with newer ones.
`TestARecoveryChargesForWhatWasUnderWay`, in `sequencer/order`, has a transaction in each state at the export.

**Cost.** One to three bytes in each entry. Five in each record of history before compression, and about 25 for each contract that grew or shrank. The formats of both changed. The backup's file of teams is twice as large, and a recovery reads the segments since the export once more. The speed was not measured.

## Rounds that overlap

**Cause.** A book can be posted only when all its transactions have ended, and a gateway began a new round only when a team had none under way. For a busy team that was never.

**Fix.** Every report begins a new round, and each admission keeps the round in which it began (`gateway/quota/rounds.go`). A report has a part for each round that is still open. So an earlier round runs out and is corrected, whatever comes after it.
A transaction that is admitted again stays in its round, since its earlier submission may yet be placed. A team has at most eight rounds open at a gateway. At that bound the newest goes on until an earlier one has run out, which only delays its correction.

**Tests.** `TestAnAccountIsCorrectedWhileItsTeamGoesOn`, in `lab/cases/clients`, kills the leader while 32 senders of the team keep going. Without the fix, 1 and 6 of 200 transactions stayed charged twice in two runs.
`TestATeamThatNeverPausesIsCorrected`, in `gateway/quota`, does it on a fake clock, below and above the bound, and fails without the fix too.

**Cost.** A busy team has about five books for each gateway instead of one, as a team that pauses had already, and usually two parts in a report. A gateway keeps one more map entry for each transaction under way.

## Debts and shares

**Cause.** A payer named no IP address, and a correction went only to the totals.

**Fix.** `protocol.Payer` has the IP address whose share was charged, and a book has its error by address too. A correction is entered by the same code as a report, so it reaches the debt of gas, under the quota at which the gas was taken, and the address's count of state.
As with a report, clearing what the team had not paid for earns an address nothing. A debt that is posted late begins to drain late, by the 2 s that a book waits. The addresses stay out of entries and history.

**Tests.** `TestDebtsAndSharesAreCorrected`, in `gateway/quota`, compares the account after a double charge, a killed gateway and a paused one with that of no fault. `TestAnIPAddressOwesWhatItsKilledGatewayDidNotReport`, in `lab/cases/clients`, kills a real gateway. Both fail without the fix.
The fixture of `books_test.go` reported gas under an address that its payers did not name, which is now an error to be corrected. They name it now, and no expectation changed.

**Cost.** A submission without a key is longer by its address, if its quota has a limit. The sequencers' snapshots have the addresses of unfinished transactions. Both formats changed.

## A credit before its charge

**Cause.** Gateways report at different moments. If state was added through one and cleared through another, the credit could come first. It then went to the contract's other teams, or to nobody, and the charge stayed. That needs no fault.

**Fix.** The log usually knows better: the charge is settled, and waits in its gateway's book. So when a team clears more than it holds in a contract, the sequencers first post what their books have of additions there (`advanceCharges`). The gateway's report takes that back, as it does any correction.

**What failed.** The first version posted any positive error of a book. A credit that is reported but not yet settled looks the same, and five tests showed the clearing team keeping it. A book now counts what its settled transactions have added, and no more than that is posted.
To hold every uncovered credit back for 2 s was worked through, and not built. A team that clears another's slot and then fills one would have gained that credit for 2 s instead of half of one.

**Tests.** `TestStateThatIsClearedThroughAnotherGatewayIsCreditedToItsTeam`, in `lab/cases/clients`, does that 20 times on real processes. Without the fix the team was 400 bytes too high in all three runs, and in two another team had lost its 100.
`TestACreditThatIsReportedBeforeItsChargeDoesNotGoAstray`, in `gateway/quota`, has random orders of reports, and fails without the fix too. It passed once with 2,000 seeds.

**Cost.** A second map in each book, and so a new format of the sequencers' snapshots. A report in which a team clears more than it holds makes one pass over the books. The speed was not measured.

## Review of the last four fixes

A reviewer recovered one network of real processes six times in a row, each time after a backup under load: with survivors, without, and repeated with more or fewer. The account's transactions and gas were those of the receipts every time. It had one team and no limit.
Two registries were given the same 60,000 random steps, and one went through a snapshot after each. They never differed, and no step changed a copy that had been taken. The changed fixture of `books_test.go` checks all that it did. Many teams, and clients at the limit of a quota, were not tried.

## What was left then

- **One team clears a slot that another paid for,** in a contract where it holds something itself, or where a third does. The two cases of [an owner for each slot](#an-owner-for-each-slot) still give the sequencers the same numbers, so no rule over those can be right in both.
  Entries now name their payer, so hosts could keep each slot's owner beside it without touching outcomes or witnesses, and report whose slots were cleared. But the owners would have to travel in all that carries state: snapshots, replicas' results, the pages of a move, and backups.
  And hosts would need a channel into the log that counts each clearing once. That was not built. `TestClearedStateIsCreditedToTheTeamThatPaidForIt` still shows this case.
- **A credit that is reported before the charge is either reported or settled.** The sequencers then know nothing of the charge.
- **What [a recovery](#a-recovery-counts-again) can't count.**

## Charges from settlements, credits from hosts

**The problem.** The three cases above were left after five fixes, and the first needs no fault: `TestClearedStateIsCreditedToTheTeamThatPaidForIt` showed it with three transactions. Each fix had added a mechanism to correct the gateways' reports. So the reports went.

- **The sequencers charge a transaction when it is settled:** its gas, its contracts, and all the state that it adds. The log settles a transaction once, so there is nothing to correct (`sequencer/teams/charges.go`).
- **Hosts keep each key's owner,** the payer of the entry that filled it. They count it from a stored result's changes, before and after, so a replica that only takes a peer's results has the same owners (`host/store/owners.go`).
- **A group reports, for each team, all the bytes of that team's that it has ever cleared.** The totals are absolute and have a position, so a report may be lost, repeated or overtaken, and any replica may send it (`host/credits.go`).
- **A gateway adds its own transactions that the account does not have yet.** The earlier sections gave that up, because a gateway could not tell which those are. It can: the reply with the accounts now has the log's position and the unsettled positions.

### What hosts report: two options

| | All the state that each team holds | Only what was cleared (chosen) |
|---|---|---|
| A group lags, or can't reach the leader | Its totals are too low, and the quota does not bind. The sequencers need a provisional charge for each group, team and stretch of positions, which means books again | Only credits are late |
| Reports | From every group that fills a slot | None from a group that clears nothing |
| A move | Totals must pass from one group to the other, and count twice meanwhile unless they are kept by contract | Totals stay where they are. Only owners move |
| The upgrade | An account is an old part and a new part | The account carries over as one number |
| A recovery whose history has a gap | State comes back exact. Gas does not | Neither does, and it warns |

The first was the review's design, and was worked through but not built. It is better only in the last row.

It follows that a transaction which clears one slot and fills another pays for the second in full, since the first may be another team's. `Growth` therefore lists the two apart. An outcome's digest covers its growth, so entries of rules 1 keep the sum.

### Where an owner is stored

- **In the key's own record** it would take two bytes. But an overwrite is a blind write, and would have to read the owner first. Not built.
- **In a record of its own, unless it is the contract's usual owner** (chosen). An overwrite costs nothing.

The trap is that "no record" must not also mean "from the genesis" or "from the first release", or clearing such a key would credit a team that never paid. So the genesis's keys get records, and a contract that already has keys when its first owner is stored gets nobody as its usual owner.
The usual owner is only a compression. Replicas may choose differently, as an upgraded one and a rebuilt one do, and still agree on every key.

### Moves

A page of a move has its keys' owners, and they can be out of date by the time that the page is ordered. Owners need no versions for that. A key's owner changes only if the key is cleared and filled again, and from the move's beginning the new group mirrors every such entry.
So the new group takes the page's owner only for a key whose filling it has not seen. A mirrored overwrite of a key that is not copied yet marks the owner as unknown until then.

### State from the first release

Nobody knows who paid for those slots, and history may not reach back to say. The sequencers keep the release's holdings, the bytes that each team paid for in each contract, and hosts report by contract what is cleared without an owner (`sequencer/teams/inherited.go`). The promise:

1. Each team's transactions, gas and state carry over, as the log had settled them.
2. When older state is cleared, the teams that had paid for that contract are credited in proportion to what they paid, whoever clears it. So a contract with one payer is exact, and when all is cleared each team has everything back.
3. No team gets back more than it paid. What a contract's holdings do not cover, such as slots of the genesis, comes off the holdings of balances, as in the release.
4. State that is added after the switch is exact, in old contracts too.

The release credited the clearing team first. That would need totals by team and contract, and was the wrong guess that this bug is about.

### What failed

- **The first version refused a team that had just made room.** `TestABurstStopsAtTheQuotaOfState` clears a slot at the quota and fills another at once, and the credit takes about a second. A gateway could assume the credit, but the slot may be another team's.
  So such a transaction now waits for the credit, for 3 s at first, and 6 s since bug 346 (`gateway/quota/credits.go`).
- **Sorting the owners' records before a spill** gained nothing: 26.2 to 29.0 µs a result, against 26.6 to 28.4. It was taken out.
- The first benchmark showed 8 µs more for one team. It had no genesis, and a third of its slots were at the zero address, so it measured an upgraded store's records.

### Cost

Four cores of a very busy machine. `BenchmarkOwners` stores results that each overwrite one slot and fill one, and from the 200,000th on also clear one. The figures are CPU time with flushes and compactions, from three alternating runs.

| | µs a result |
|---|---|
| `470fde3b` | 11.4, 11.4, 12.0 |
| One team, or no teams | 12.2, 12.2, 12.3 |
| 9,000 teams in the same contracts | 27.5, 28.4, 26.6 |

Hosts together spend about 900 µs on a transaction. A contract that the release has filled costs as the last row does, whoever pays. In a contract with storage in the genesis, and for balances, each clearing costs one lookup.

The rest are single runs. A settlement costs each sequencer 48 ns with 9,000 teams, and 390 ns with 9,000 wallets that share a quota. A gateway's admission is unchanged, at 1.5 and 2.6 µs.
With 400 groups that each have totals for all 9,000 teams, a report of 100 teams has 906 bytes and takes 65 µs. Two such reports a second from every group would be 5% of the applier. The copy for a snapshot then takes 23 ms, for 3.6 million totals.

### Tests

- `TestEachClearedKeyIsCreditedOnceToItsOwner` compares two stores with a model, through moves with stale pages, restarts, the switch of rules and a rebuild from results. It failed for each of three planted mistakes: trusting a page's owner, giving an older contract a usual owner, and keeping a cleared key's record.
- `TestCreditsAreExactWhateverBecomesOfTheReports` loses, repeats and reorders reports.
- On real processes, `TestOwnersOutlastAMoveAndTheLossOfDisks` has three teams clear each other's slots, and `TestARecoveredAccountIsThatOfTheRecoveredLog` now clears slots too.
- A network of the release was killed under load, after 6,196 transactions of two teams, and started with the new binary. Both accounts were exactly those of their receipts. After a move, ten new slots were credited to their payer, and forty old ones with 2,991 and 1,009 bytes, for holdings of about three to one.

### Limits

- A team's state is too high by what was cleared in the last second or so, and for as long as that group is down.
- An IP address is not in the log, so hosts can't say whose share a credit belongs to. The addresses that have cleared state share their team's credits in proportion.
- The replicas' audit compares state and outcomes, and not owners.
- [A recovery](#a-recovery-counts-again) still can't charge for history that is gone, and says so. If a team's addition is lost with that history, the next new team takes its number, and is credited for any of its slots that a snapshot has kept.

### Review of this design

A second developer ran one network of real processes, with three teams that filled and cleared each other's slots in a contract of 24,000. After each step below, and 25,719 transactions in all, each team's state was exactly a model's.

- The release was killed in the middle of a move's copy, and the new binary finished the move under load.
- Five moves were cancelled and made again, two of them while a host of the new group was wiped or killed.
- Old copies were laid over the hosts' folders, and then both groups were rebuilt from history alone.
- A team that had paid for none of the older slots cleared all of them.

**Bug 346: one dead replica made a team's refusals final.** A team with room for 400 slots filled and cleared 300 in turn. With the group's first replica down, a standby's credit took up to 4.5 s, and the gateway waited for 3. While the whole group is down there is still no credit, since only its hosts know whose state was cleared: `TestATeamGetsTheRoomThatItClearsInAGroupThatThenFails` is expected to fail.

| Of 10 fills | Refused | Longest wait |
|---|---|---|
| `470fde3b`, first replica down | 0 | 27 ms |
| No fault | 0 | 1.0 s |
| First replica down | 10 | 3.0 s |
| First replica down, with the fix | 0 | 4.5 s |

The wait is now derived from the standbys' interval, and comes to 6 s. To have them look more often would cost the leader a read for each. So a team that has no room without its last credit is still slower than under the release.

Two of three planted mistakes passed every test of the accounts: taking a report that leaves a gap, and crediting an IP address with all that it has cleared. Each has a test now.

These were only read, and are left as they are:

- An IP address that clears other teams' slots takes a share of its own quota's credits, up to what it has cleared. That moves room between addresses, and never takes the team past its quota.
- A lost team's number is reused only after a gap in history. Whatever was charged in that gap is missing from every account, and the recovery warns of that.
- A new network without teams needs no records of owners, except for the genesis. An upgraded one pays the 15 µs for slots that it fills in the release's contracts, and for new balances: under 2% of the hosts' time. Avoiding it takes a record for each old key, or inexact accounts.

## Another team's state made room

A tester's team had a quota of 10,000 bytes. It cleared another team's slots as it filled its own, and came to 99,600. The gateway counted all predicted clearing as room, though only the owner is credited.

| Option | |
|---|---|
| Count no clearing until it is credited | A team at its quota could no longer replace its own state, which the manual promises |
| Count no more than the team holds | Mends that run, and not a team that is at its quota |
| Owners in every witness | Every transaction would pay for what few need |
| **Ask the hosts, only if a transaction needs the room** | Chosen (`gateway/quota/owners.go`) |

Such a transaction now waits for two round trips, the host's store and a tick of the pool. After a second, or at a host of the second release, the state counts as the team's own, as does state without an owner.
So no transaction waits long for a group that it does not touch. The old bound, a tenth and 1 MiB past the quota, still holds for those cases. `TestAtItsQuotaATeamGetsRoomOnlyFromItsOwnState` fails without the fix.

## A lost team's number

If a team was added in a gap of history, after the backup's last copy of the teams, a recovery loses it. The next new team took its number, and was credited when that team's slots were cleared.
A recovery now finds the highest number that has paid for a later entry or, after a gap, owns anything in a snapshot. The restore fills the numbers up to that with teams that have no keys, named `lost-N`.
It is left to the restore, so that a repeated recovery can still find the real team. It is done under rules 3, since before them the second release may restore some of the sequencers.

To skip a fixed range would have needed thousands of such teams, and still been a guess. `TestARecoveryGivesALostTeamsNumberToNoOtherTeam`, on real processes, fails without the fix. After a gap, a recovery reads each snapshot's owners once more.

## Two regressions from asking the hosts for owners
A tester of quotas found both, with a team at its quota and no fault.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| After 65,536 transactions, none ran for 28 to 49 s | Each inquiry kept its place for a minute | It is forgotten once its answer has lapsed | `TestATeamAtItsQuotaMayMoveAnyNumberOfSlots` |
| Allowed calls took 2 to 6 s beside calls that were refused | A job that asked the hosts queued behind all that waited for a credit | It tries again by itself, after 5 ms and then twice as long each time | `TestAJobThatAwaitsAnInquiryDoesNotQueueBehindThoseThatLackRoom` |

Each such try costs a run. By arithmetic, the table now has room for 26,000 such transactions a second at a gateway.
