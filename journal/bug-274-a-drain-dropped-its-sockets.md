# Bug 274: a stopping gateway dropped its WebSockets unanswered if a call outlasted the drain

## How it showed
A tester of clients sent transactions to a paused group, and stopped their gateway with SIGTERM. When the drain's 30 s ended, all ten sends over HTTP got error 4. Nine of ten on WebSockets got no answer, and each socket ended with 1006 (L8).
Reads that were cut off got "context canceled", with -32000 or -32603. No answer was wrong.

## Cause
One context ended both a socket's calls and the socket, so the connection closed before their answers were written.

## Fix
A socket has a context of its own, which lasts until it has said that it is going away, or the server ends. The drain ends only that of its calls. A read that fails for this gets -32002, "request timed out", which indexers try again.

## Tests
`TestADrainAnswersTheCallsThatItCutsOff`, in `internal/gateway/jsonrpc`, fails without the fix. In the tester's case, run once more, all 20 sends got error 4, all 100 reads -32002, and all ten sockets ended with 1001.

## Cost
One more context for each WebSocket. No format or message changed.

## Review
A tester ran the first case on real processes: all 20 sends got error 4, all 100 reads -32002, and all ten sockets ended with 1001 after their answers.
The new test fails if a socket ends with its calls, and passed five times, and three under the race detector. A drain was not tried with TLS, subscribers or a client that does not read.
