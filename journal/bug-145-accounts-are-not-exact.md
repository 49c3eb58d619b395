# Bug 145: charges can be lost, made twice, or credited to the wrong team

**Open.** No outcome, receipt or state depends on the accounts. They decide only what a quota admits.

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

`TestATransactionIsChargedThoughItsGatewayIsKilled`, in `gateway/txpool`, shows the first row, and is expected to fail. `TestAGatewayThatStopsReportsAllItsCharges`, in `gateway/quota`, fails with only one last report.

## Review

A second developer went through the three causes, and found the loss at an orderly stop. None of the three has a small fix. These were worked through, and not built.

- **Unreported charges on the gateway's disk.** To outlast a kill, each admission would be written before its submission. A gateway would then need its disk to take a transaction, and one that is replaced, wiped or has lost power would still lose them.
- **The adopter charges `anonymous`, or the contract's sponsor.** That passes the test, and charges the wrong team whenever the client had a key, or twice if the dead gateway had reported.
- **A gateway in doubt looks up whose attempt it was.** The sequencers know a submission's tag only until it is settled, and the entry does not have it. That is the change to the log above.
- **In doubt nobody pays.** The error changes its sign, and becomes one that a client gains by.
- **Credit nobody when several teams have paid for a contract.** Then the teams together would be charged for state that does not exist, which is promised against.

So the first two rows can be mended, at the price of the payer in the log, and the third at that of an owner for each slot. Neither was attempted: both change the formats that every transaction passes through, for accounts that decide no outcome.

A tester then stopped a real gateway gently five times, each just after four transactions of a team, and all twenty were charged. No report was unanswered then: that case is the test's, which fails with only one last report.
