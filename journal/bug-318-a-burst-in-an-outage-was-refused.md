# Bug 318: dear calls that were sent in an outage were refused

**Fixed, but for outages of under a second.** It came with the fix of [bug 288](bug-288-a-backlog-of-dear-calls.md), whose reviewer found it. The refusals were true, but P5 says that such calls are only delayed.

## How it showed
On the scripted network, one sender sent 600 calls of 24 ms each while their group was down. It returned 12 s later, and 459 were then told to try again.
One try on real processes, with 600 dear calls and an outage of 11 s, did not show it: all ran.

## Cause
A call was spared if it had waited for a group itself, or if another of its client's did so just when it became a second old. Each call is looked at only once for that.
But a client's dear calls run one at a time. So a whole burst can be a second old before the first is parked, and most of it may not have run when the group returns. It then looked like an overload.

## Fix
The pool notes until when a client had a transaction parked. None that was over a second old by then is refused for the client's pace (`mayHaveMetOutage`, in `gateway/txpool/pace.go`). The change only takes refusals away.

## Cost
More of a client's dear calls are spared after an outage, or after a wrong suspicion of a group, and those can take over 45 s to drain.
A burst is still taken for an overload if the group returns before any of it has been parked. The gateway has then seen no wait for a group.

## Test
`TestADearChainThatIsSentInAnOutageIsOnlyDelayed`, in `gateway/txpool`, fails without the fix. No second reviewer has attacked it.
With the fix, `overload` kept its promises with seed 5 and `-strict`, in one run on four cores.

## What is left: a short outage
On the scripted network, a burst of 700 dear calls had 378 refused with no outage at all, 377 after one of 0.2 s, and 388 after 0.5 s. After 1, 2 and 4 s it had none refused.
So what is refused after an outage of under a second is the burst's own overload. A chain of nonces had 271, 277 and 394 refused.

At the very edge the outage does decide. A chain of 318 calls runs whole without one, and loses its end after one of 0.5 s: `TestAShortOutageGetsNoneOfADearChainRefused` is expected to fail. The edge has been at 366 to 374 calls since [a gateway runs such a call once](awkward-traffic.md), and the test now sends 370. No fix was built for that.
