# Bug 481: one transaction's logs stopped a filter for good

## How it showed
A tester of limits left it as a lead, and a developer of the gateway repeated it on real processes. With `replyBytes` at 1 MiB, one transaction emitted 5,000 logs. Every later poll of a filter that matched them was "response too large".
It takes a `replyBytes` below about 23 MB, so the default is safe.

## Cause
A poll can end within a transaction, but its search keeps all the first transaction's events. It made room in the reply for all those, before the poll had cut them.

## Fix
The search makes room for no more than a poll gives (`gathering.add`, in `gateway/chain`). A single log that is larger than `replyBytes` is still "too large", until the operator raises that.

## Test
`TestAFilterPagesThroughATransactionWhoseLogsFitInNoReply`, in `lab/cases/reads`, fails without the fix.

## Cost
The rest of that one transaction is not counted against the client's memory while the search lasts.
