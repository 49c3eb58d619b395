# Bug 200: one address's TLS handshakes held up a gateway's other clients

## How it showed

A tester of clients noticed it by reading, and a tester of the tests showed it on real processes, on four cores and with an RSA key of 2,048 bits. One address without a key repeated a handshake's first message on 12,000 connections.
The gateway used 32 s of processor time in 10 s, and another client's transaction took 3.4 s. With as many connections that sent no handshake it took 0.4 s. One client's work should not hold up another's (L10).

## Cause

Each such message costs the gateway a signature, and its sender nothing. The limits counted open connections and calls, and a handshake comes between the two.

## Fix

A handshake is charged to its address, in an account of its own, and waits before its dear part until that address's debt is paid (`gateway/tls.go`). The price is 2 ms, and more for a longer RSA key.
The same flood then held the other client up for 0.3 s.

## Tests

`TestHandshakesDoNotHoldUpOtherClients`, on real processes, fails without the fix. `TestAnAddressGetsOneCoreForItsHandshakes`.

## Cost

One address can open 500 TLS connections a second at a gateway, or about 60 with an RSA key of 4,096 bits. Further ones wait, for up to 30 s. Trusted proxies are not limited. Many addresses still have many shares (bug 157).

## Review

A tester who had not written the fix tried it with real processes. 2,000 honest handshakes at once from one address all succeeded, in 4 s, and another address's took 4 ms meanwhile.
Handshakes that were abandoned still wait their turn and are charged: after 4,000 of those, that address's next took 7.6 s, and another's 19 ms. Trusted proxies were only read, and the test was not run without the fix.
The abandoned ones became [bug 234](bug-234-abandoned-handshakes.md).
