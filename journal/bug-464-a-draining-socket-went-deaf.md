# Bug 464: a draining WebSocket ignored calls for up to 30 s

A tester of clients stopped a gateway while one read on a socket waited for a paused group. The socket stayed open for 28 s, and a call that was sent meanwhile got no answer.

Such a call is now answered with -32005 and "did not run", if its socket is still open 2 s later. In an ordinary restart the close comes first, and clients see no error, as before.
`TestADrainingSocketThatStaysOpenSaysThatACallDidNotRun`, in `gateway/jsonrpc`, fails without the fix.
