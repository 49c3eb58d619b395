# Bug 210: a subscription stays open and silent at a gateway that hears no host

**Open.**

## How it showed

A tester of the fix of [bug 199](bug-199-a-cut-off-gateways-subscriptions.md) found it with real processes. One of two gateways was cut off from every host, but not from the sequencers, and the other saved an event.
70 s later the first one's subscriber had neither the event nor a closed connection, one of which is promised (E5). Its `/readyz` passed.
The event does come if the gateway hears another group, which recomputes it. Headers come in any case.

## Cause

`Hub.watchLog` asks only for the end of the log. The follower of logs waits for ever for a group's events (`runFetch`), and can neither search the group nor have them rebuilt.

## Why it is open

No fix was tried. One would end the subscriptions that watch a group whose fetch has not moved for 30 s.
But a fetch can also wait for a saved transaction that needs a group which is down, and such a group must not stop subscriptions. A fix has to tell the two apart.

## Tests

`TestASubscriptionAtAGatewayThatHearsNoHostDoesNotStaySilent` is expected to fail.
