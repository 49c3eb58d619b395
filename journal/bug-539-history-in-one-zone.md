# Bug 539: `weft init` put two or three history nodes in one zone

**Fixed.** A tester of the operator's tools found it.

## How it showed
With the manual's own list of machines, two of the three history nodes were in zone c. With nine plain machines, five of them in zone c, all three were. Pruning needs two, so the loss of that zone would in the end have had new transactions refused. Status said that every node was healthy.

## Cause
History avoided the sequencers' machines first, and looked at zones only then. Gateways, relays and lanes put the machines' weights before zones, so two gateways could share one too. Status checked machines, and no zone.

## Fix
The zone comes first for every role. Replicas are spread evenly. Any other role has a node in each zone before it has two in one, and then follows the weights, so that a large machine still gets more.
The price is that a history node may share a machine with a sequencer, whose syncs it can delay, where a zone has no other. That cost was not measured here.

A list of machines or later changes can still leave a zone that the network needs. `cluster.WeakZones` names it, for `weft init` and for `weft status`: if the rest has no majority of sequencers, too few history nodes to seal, no gateway, or no host of some group.
It takes the number of copies from the function that the relays prune by. It is not severe, since nothing is held up yet. A network with one zone has no such problem, and one with two always has.

## Tests
`TestEveryRoleOutlastsAZone` has both lists, and one with large weights. `TestAZoneThatTheNetworkNeedsIsAProblem` has what status says.
