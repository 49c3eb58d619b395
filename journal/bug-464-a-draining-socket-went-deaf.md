# Bug 464: a draining WebSocket ignored calls for up to 30 s

A tester of clients stopped a gateway while one read on a socket waited for a paused group. The socket stayed open for 28 s, and a call that was sent meanwhile got no answer.

Such a call is now answered with -32005 and "did not run", if its socket is still open 2 s later. In an ordinary restart the close comes first, and clients see no error, as before.
`TestADrainingSocketThatStaysOpenSaysThatACallDidNotRun`, in `gateway/jsonrpc`, fails without the fix.

## A regression: Subsquid exited
A tester of clients restarted a gateway gently while one of Subsquid's calls waited for a group. Subsquid exited at the new error, where it had run on with the second release. It tries again only if an error says that the request timed out.
The error now says that too. `TestADrainingSocketsErrorsSayThatTheRequestTimedOut` fails without it.
