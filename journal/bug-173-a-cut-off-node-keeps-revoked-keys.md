# Bug 173: a node that is cut off keeps revoked keys and the old list of nodes

**Open. No fix can be had without refusing good clients whenever the log has stopped.**

## How it showed
The documents admitted it, and the reviewer of the known limits listed it. It is still so: a gateway that was cut off from the sequencers served a key that had been revoked meanwhile, and refused it once the cut was mended.
In the same way, a node that hears no relay or sequencer still admits a removed node, or an old certificate of the operator.

## Why no fix can work
A node that hears nothing is in the same state whether a key has been revoked, or the log has only stopped. To refuse that key, it must refuse every key and every peer after some time of silence.
Then an outage of the sequencers would also shut out the operator's tools, which are needed to end it, and a key would still work for that time. The command could instead wait for every node, but then one dead node would keep any key from being revoked.

So the commands name the nodes that have not confirmed, and the operator can stop those. Such a gateway can have nothing saved while it is cut off, and the leader takes nothing from a node whose list is behind.
A transaction that it accepted under the revoked key may still run after the cut.

## Tests
`TestAGatewayThatIsCutOffFromTheLogRefusesARevokedKey`, with real processes, shows it and is expected to fail.

## Review
