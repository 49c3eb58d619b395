# Bug 119: orphans went only to one gateway, though it reached no host

## How it showed

A gateway was killed with calls under way. Of the other two, one reached the sequencers but no host. Ten saved transactions had no outcome in the log 40 s later, and would have had none
for as long as the cut lasted, though the third gateway and all groups were well (S1). Without the cut all ended within 3 s.
The tester of the core's promises suspected it from the code, and a tester of the lane's fixes showed it on real processes.

## Cause

The sequencers gave a sender's orphans to one of the gateways that they hear, chosen by a hash. That they hear a gateway does not mean that it can finish anything.

## Fix

The gateways take turns. For each 5 s of an orphan's age, its sender goes to the next (`Orphans`, in `sequencer/order/senders.go`). An earlier adopter keeps trying, and the log takes only one retry.

## Tests

`sequencer/order/testdata/adopters`, and on real processes `TestOrphansEndThoughAGatewayIsCutOffFromTheHosts`, in `lab/cases/pool`. That fails without the fix, and with it all end after about 5 s.

## Cost

Each gateway that is cut off can add 5 s. An attempt that stays unfinished for long, as when its group is down, is in the end followed by every gateway.
No format changes, and no batch comes out differently: the list of orphans is only read.

## Review

Another tester cut all three surviving gateways off from the hosts, on real processes, and killed the fourth. After 22 s each had adopted the same 17 orphans. Two were let through at once, and the third stayed cut off.
All orphans ended within a second, and each of the 952 calls had run exactly once. By reading only: the turn is never negative, and every gateway asks many times in a turn. Nothing was found.
