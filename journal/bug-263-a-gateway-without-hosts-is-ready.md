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
