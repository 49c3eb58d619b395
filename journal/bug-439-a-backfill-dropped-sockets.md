# Bug 439: a client's backfill got its prompt sockets dropped

## How it showed
A tester under stress asked for 10 MB of logs 60 times at once over HTTP. The same client's WebSockets, which it read promptly, were cut without a close frame.

## Cause
Whatever waited for a socket beyond 32 KiB came from the client's share of the memory for replies. The reads had all of that.

## Fix
A socket then draws on a reserve that no read can take. A read's own reply always has room on its socket, since it was counted when it was built.
Room is made for a whole message before any of it is written, so a socket that must go all the same is closed with 1013 and the reason.

## Tests
`TestAPromptSocketGoesOnWhileReadsHaveItsClientsShareOfMemory` and `TestASocketThatIsOwedTooMuchIsToldWhy`, in `gateway/jsonrpc`, fail without the fix.

## Cost
The reserve is half of `heldBytes`.

## The residue: unread sockets filled the reserve too
Whichever socket needed room next was closed, though it was read promptly. Now the client's sockets that have been borrowing longest are cut off in its place, if that is over a second (`jsonrpc/reserve.go`). They get no close frame, since they would not read as far.
`TestAPromptSocketGoesOnWhileUnreadOnesHaveItsClientsReserve` lost only its mark. It has no real unread sockets, so `TestTheSocketThatHasBeenUnreadLongestMakesWay` checks who goes.
