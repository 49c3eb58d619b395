# Bug 263: a gateway that was cut off from every host said that it was ready

## How it showed
A tester cut those links, and `/readyz` still gave 200. A load balancer thus went on sending it calls that it could not serve.

## Cause
Only the link to the leader counted.

## Fix
A gateway pings the host that last answered once a second, or else all hosts. After six rounds without any answer it is not ready, and says why (`gateway/hosts.go`). One group that is down never does that: if the network has no other, another gateway must say that it reaches a host. So the only gateway of a network with one group stays ready, as it cannot tell the two cases apart.

## Tests
`TestAGatewayIsReadyWhileAnyHostAnswers` and `TestAGatewayTellsBeingCutOffFromTheOnlyGroupBeingDown` fail without the fix.

## Cost
One ping a second. While all hosts of several groups are down, no gateway is ready, though each could still give blocks. `HealthReply` has a new field, `ReachesHosts`, which the release before ignores.

## Review
A tester watched two gateways of a real network with two groups. They stayed ready with three of four hosts paused, with all hosts running only 50 ms in every 2.5 s, and for 20 s under 400 senders who never rested.
With all hosts paused they failed the check, and passed it again within a second of their return. A network whose hosts started last came up, and so did the gateway after `weft dev` had killed and started all hosts.
Both tests fail with the fix taken out. A mix of releases was only read: an older gateway never says that it reaches a host, which can only keep another ready.

What is left breaks no promise, and the guide says it. The only gateway of a network with one group stays ready, but a load balancer has no other to turn to. A gateway that starts while it is cut off is ready for up to 6 s.

## The residue: the only gateway of a network with one group
A tester of suspected bugs cut that gateway off from the host, and it was still ready 15 s later. So were several gateways, by the code, if all were cut off.

In a network with one group the sequencers now ping the hosts too (`Env.WatchHosts`), and a gateway asks them as well as the other gateways. `TestTheOnlyGatewayTellsThatItIsCutOffFromTheOnlyGroup` fails without that. It costs each such sequencer a ping a second.
Hosts that neither a gateway nor a sequencer reaches still count as down. A gateway that starts while it is cut off is still ready for the 6 s that the manual gives it.

## The first 6 s
A gateway now begins as not ready, until the first host answers it, or it finds that the only group is down for all. `TestAGatewayThatHasNeverReachedAHostIsNotReady` lost only its mark.
A gateway that starts before the hosts is ready up to a second later than they are.

## A regression: not ready as the only group returned
A tester paused the only group for 8 s. After 3 of 8 such pauses the gateway failed its check for a second: a sequencer had reached the group first, which looked like a cut.
An outage now excuses one more round. `TestTheOnlyGroupsReturnIsNotTakenForACut` checks only that rule. On real processes the fault shows by chance.
