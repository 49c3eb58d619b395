# Bug 234: TLS handshakes that their clients had abandoned were still made and charged

## How it showed
The tester of the fix of [bug 200](bug-200-a-flood-of-handshakes.md) abandoned 4,000 handshakes, and that address's next one took 7.6 s. Other addresses were not held up.
But clients behind one address that give up and connect again can keep its queue longer than their patience, so that none of them gets in.

## Cause
A handshake that waited for its turn did not notice that its connection had been closed.

## Fix
When its turn comes, a handshake asks the kernel whether the client has closed its end (`hasLeft`, in `gateway`). If so it ends there, before the signature, and costs its address nothing. Only Linux is asked.
A client that vanishes without closing is charged as before.

## Tests
`TestAHandshakeWhoseClientHasLeftIsNotMade` fails without the fix. With 4,000 real clients that gave up after 2 s, the next handshake took 6.0 s without it, and 0.08 s with it.

## Cost
One system call for each handshake.

## Review
A tester left 2,000 handshakes at a real gateway in each of three ways: closed, reset, and closed for writing only. The address's next handshake took 0.01 s each time. That was not compared with the old program. The test fails without the fix.
