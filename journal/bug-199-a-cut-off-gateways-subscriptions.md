# Bug 199: subscriptions at a gateway that was cut off stayed open and silent

## How it showed

A tester of clients noticed it by reading, and a tester of the tests showed it on real processes. One of two gateways was cut off from the sequencers, and the other saved an event.
70 s later the first one's subscriber had neither the event nor a closed connection, one of which is promised (E5). Nothing was skipped: after a cut of 10 s the event came.

## Cause

The followers asked for the end of the log for ever. The gateway's `/readyz` failed, but a load balancer leaves open connections alone, and the gateway went on answering pings.

## Fix

A follower that has got nowhere for 30 s ends all its subscriptions, and the close frame says why (`Hub.watchdog`).
At first the gateway asked for the end of the log every 5 s instead, which missed [bug 210](bug-210-a-subscription-that-hears-no-host.md).

## Tests

`TestASubscriptionAtAGatewayThatIsCutOffDoesNotStaySilent`, on real processes, fails without the fix. `TestOnlyALongSilenceOfTheLogEndsSubscriptions`.

## Cost

Availability. A gateway can't tell its own cut from a log that has stopped. So when most sequencers are down for over 30 s, every subscription is closed, where it used to go on afterwards.
Its client must subscribe again and [ask for the range in between](../docs/events.md#subscriptions), as after a gateway's restart.

## Review

A tester who had not written the fix tried it with real processes. A subscription to headers was closed 33 s into a cut from the sequencers, with the reason. Subscriptions got their news through a cut from the relays or the lane, and after a pause of the gateway for 37 s.
One to logs still stayed silent if the gateway heard the log and no host: [bug 210](bug-210-a-subscription-that-hears-no-host.md).
