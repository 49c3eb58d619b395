# Bug 614: `weft_status` called a committed transaction waiting, and not saved

**Fixed.** A model that tested the clients' interfaces found it on real processes.

## How it showed
A client got a receipt, sent the same bytes again, and asked for the status meanwhile. The answer was `waiting`, with `"saved": false`: for 10 of 10 after a gateway's restart, and for 3 of 764 under load.
A client that reads this as "I can still replace it" is misled.

Its report had a second lead, which a test confirmed: a transaction that had ended was also `waiting` whenever its outcome took over 500 ms to fetch, as while its group is down.

## Cause
If any gateway had the transaction and none had its timeline, the log was not asked, since the log may be what it waits for. But a gateway can't tell a new transaction from a copy until it has asked the log itself.
And the status took the verdict only from the outcome, though the log has it too.

By reading there was a third case. With a wait at one gateway and a timeline at another, the wait was dropped, and the answer could be `unknown`.

## Fix
The log is always asked, for at most a second if a gateway has told of a wait. An ended transaction has no waits, and one that the log has is `saved` at every gateway. If the log is silent, `"saved": false` is left out.
If the outcome does not come in 500 ms, the verdict comes from the list of the entry's block, which relays and history both give.

| Other way to the verdict | Why not |
|---|---|
| `protocol.Settlements` | It is smaller, but the fourth release's relays refuse it to gateways, and history does not serve it |
| Wait for the outcome if the entry is settled | The status would hang while a group is down, which is when it is asked for |

## Cost
The status of a waiting transaction now costs a look-up in the log, and takes a second longer while the log is down. While its group is down it also costs a list of one block, which the client is charged for.

## Tests
`TestATransactionThatHasEndedIsNeverSaidToWait` and `TestAStatusSaysThatATransactionIsNotSavedOnlyIfTheLogSaysSo`, in `internal/ops/roles`. Both failed before.
