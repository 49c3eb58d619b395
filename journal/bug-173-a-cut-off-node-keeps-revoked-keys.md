# Bug 173: a node that is cut off keeps revoked keys and the old list of nodes

**Open for a node that hears nobody who knows.** That can't be mended without refusing good clients whenever the log has stopped. Two cases in which somebody could tell it are fixed.

## How it showed
The documents admitted it, and the reviewer of the known limits listed it. A gateway that was cut off from the sequencers served a key that had been revoked meanwhile, and refused it once the cut was mended.
In the same way, a node that hears no relay or sequencer still admits a removed node, or an old certificate of the operator.

## What is fixed
- **A gateway that the command can reach.** `weft team revoke` asked such a gateway whether it knew, and never told it. Now it does (`RevokeKeys`). The gateway refuses those keys and closes their sockets,
  and no reply of the leader's from before the revocation brings them back. It needs no disk for that: after a restart it takes no key until it has reached the leader. The command still names it, since it is behind in all else.
- **A node that can reach a host or history.** One that has not been ready for 3 s asks those for the list of nodes, but took the news of a replaced operator only along with a change of that list. Now it takes that alone too.

## Why the rest stays
A node that hears nothing is in the same state whether a key has been revoked, or the log has only stopped. To refuse that key, it must refuse every key and every peer after some time of silence.
Then an outage of the sequencers would also shut out the operator's tools, which are needed to end it, and a key would still work for that time. The command could instead wait for every node, but then one dead node would keep any key from being revoked.

So the commands name the nodes that have not confirmed, and the operator can stop those. Such a gateway can have nothing saved while it is cut off, and the leader takes nothing from a node whose list is behind.
A transaction that it accepted under the revoked key may still run after the cut.

## Tests
`TestAGatewayThatIsCutOffFromTheLogRefusesARevokedKey`, with real processes, was expected to fail, and now passes. `TestAnOlderReplyBringsBackNoKeyThatTheOperatorHasRevoked` is in `gateway/quota`, and `TestANodeThatHearsOnlyAHostLearnsOfANewOperator` in `platform/node`.
`TestAGatewayThatHearsNeitherTheLogNorTheOperatorRefusesARevokedKey` shows the rest, and is expected to fail.

## Cost
Protocol: one more method, which only the operator may call.

## Review
A second developer attacked the argument. It did not cover a node that still hears somebody, as the one in its own test did. That led to the two fixes above. These were worked through, and not built.

- **Only keys expire, after a minute without the leader.** The operator is not shut out then. But while sequencers are down, gateways still give receipts, logs and the state of known blocks, and every team would lose those in each such outage.
  A revoked key would still work for that minute, unless each revocation waited it out, and so the promise would be no stronger. All that the key can do meanwhile is read, and leave transactions to wait.
- **The command tells nodes of a new list, as it does of keys.** A list gives rights as well as taking them, and nodes pass it on. Whoever had the old operator's certificate could give a false one to the very node that has not heard of its revocation, and from there it would reach all.

A tester then cut a real gateway off from the sequencers alone, and revoked a key. The command named that gateway, and it refused the key at once. After a restart within the cut it took no key, and afterwards it still refused that one. The second fix was only read.
