# Bug 220: an uninstalled filter kept its client's room at a former keeper

## How it showed
It was noted beside the fix of [bug 151](bug-151-removing-gateways-loses-filters.md) that a gateway's removal copies on filters that were uninstalled. A developer of the gateway followed that up, and showed in a test where they come from.
No such filter could be polled, since the log has no cursor for it. But it counted towards its client's share for five minutes, and for five more after each copying.
So a client could be told to "uninstall one first" when it had.

## Cause
A filter's keepers change when gateways are added, and the former ones keep their copies. Uninstalling told only the present keepers.

## Fix
Every gateway is told, if the filter existed. The call waits only for the keepers, as before.

A gateway that is cut off just then still keeps its copy, until that has been unused for five minutes and its room is needed. To copy only the filters that the log knows would end that sooner, and was not built:
a new filter has its copies before it has a cursor, so a filter in use could lose one.

## Tests
`TestAnUninstalledFilterLeavesNoCopyAtAFormerKeeper`, in `internal/gateway/filters`, fails without the fix.

## Cost
One small message to each gateway for each filter that is uninstalled.

## Review
A tester only read this change, and saw that its test does not pass without it: it waits until it is stopped.

Another tried it on separate processes. A client took its share of 21 filters at three gateways. Three were added, it uninstalled all, and those three were removed. It could then install 21 again, and none with the fix taken out.
No uninstalled filter could be polled. With one gateway frozen, the first call to uninstall took 2 s, and the next five 10 ms or less.
