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

`sequencer/order/testdata/adopters`, and on real processes `TestOrphansEndThoughAGatewayIsCutOffFromTheHosts`, in `lab/audit/core`. That fails without the fix, and with it all end after about 5 s.

## Cost

Each gateway that is cut off can add 5 s. An attempt that stays unfinished for long, as when its group is down, is in the end followed by every gateway.
No format changes, and no batch comes out differently: the list of orphans is only read.

## Review

Nobody but its author has yet tried to break it.
