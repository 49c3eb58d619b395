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

## Tests

`TestATransactionIsChargedThoughItsGatewayIsKilled`, in `gateway/txpool`, shows the first row, and is expected to fail.

## Review
