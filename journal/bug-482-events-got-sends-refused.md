# Bug 482: a stranger's events got a subscriber's sends refused

## How it showed
A tester of quotas left it as a lead. A stranger sent one transaction with 35,000 logs, and a team that had subscribed to them got "rate limit exceeded" for its sends.

## Cause
Events and calls drew on one allowance. An event waits for it, and a call does not, so a backlog of events took all of it.

## Fix
Events have an allowance of their own, with the same rate (`jsonrpc/clients.go`).

## Test
`TestEventsGetNoCallRefused`, in `gateway/jsonrpc`, fails without the fix.

## Cost
A client can have its whole rate of calls, and as many events, at once.
