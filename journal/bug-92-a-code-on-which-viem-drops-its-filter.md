# Bug 92: a starting gateway's error made viem drop its filter

## How it showed
The tester of clients and connectors had viem watch events with a team's key, and restarted its gateway while no sequencer led. The gateway said "has not yet read the API keys: try again", with code -32000.
viem takes that code to mean that its filter is gone. It installed a new one, and missed an event, in three runs of three.

## Cause
The methods of filters avoid that code, but the server gave it to its own errors, which come before any method runs.

## Fix
Each of those now has another. Keys that are not read yet, a request that stalls, and a call that a stopping gateway does not begin get -32603. A missing or unknown key gets -32600, since a gateway may have yet to hear of a new one.
So a poll gets -32000 only with "filter not found".

## Tests
`TestNoFailureThatMayPassHasTheDefaultCode`, in `internal/gateway/jsonrpc`.

## Cost
Those errors have other codes. Their words and HTTP statuses are the same.

## Review
A tester who had not written the fix followed each error that a poll can get, the newer ones of bugs 98 and 114 included, and ran the finder's script again. Only "filter not found" has -32000.
