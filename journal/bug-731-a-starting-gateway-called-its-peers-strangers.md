# Bug 731: a gateway that had just started told its peers that they were not on the list

**Fixed.** Models that tested limits and the main path saw it in at least six runs that restarted gateways, and one traced it by reading.

## How it showed
For about 0.2 s after a gateway's start, a healthy peer logged the ERROR "a peer rejects this node's messages", with "not on this node's list of nodes, or is in quarantine". No harm was seen.

## Cause
A gateway or lane believes what other gateways say of senders, so it admits nobody until another node has told it the roster: a caller may have been removed while it was down.
It did so with a list of members that had only itself, and so answered `NotMember`. A caller counts that as a lasting rejection.

## Options
| Option | Verdict |
|---|---|
| Callers don't log `NotMember` | No. It is how a removed node's log shows why nobody listens |
| Admit the cluster file's list meanwhile | No. That lets a removed gateway in |
| Answer `NotReady` until the roster is known | Chosen (`AwaitMembers`). Callers of every release already pass over that code in silence |

## Cost
None. The same calls are refused. A removed node is told so only once the gateway knows it.
A node that has just been added can still be told `NotMember` by one that has yet to hear of it. That answer is true to the list, and was left.

## Test
`TestAGatewayThatWasDownLetsNoRemovedNodeIn` had demanded `NotMember` at the start. It now demands `NotReady` for a listed and a removed caller, and that the handler has not run. It failed without the fix.
After the roster has come it demands `NotMember`, as before. The fix was not run on real processes.
