# Bug 174: the authority's key can't be revoked

**Closed:** whoever has `ca.key` can be any node, but [rolling restarts](#rolling-restarts-replace-the-authority) shut that key out.

## How it showed
The operators' guide admitted it, and the reviewer of the known limits listed it. It is still so. After `weft operator replace`, a copy of `ca.key` made a newer certificate, which added a team.

## Why no fix can work inside the network
That key is all that tells the operator from anybody else. A message that replaced the authority would be as valid from the thief, who could so shut out the operator. Only a second secret could decide between them, and that would have the same flaw.
The new authority has to reach each machine by the way that the first did. [Recovering the network](../docs/recovery.md#a-whole-network) does that: it makes a new one, and keeps the state and history. No node needs `ca.key`, so it can be kept off the network's machines.

## Tests
`TestAStolenAuthorityCanBeShutOut` demanded what no system can give, and was expected to fail. `TestARecoveryShutsOutTheOldAuthorityAndAdmitsTheOperator` has replaced it, and asserts what is kept:
after a recovery no node answers the newest certificate that the old key can make, and the operator is admitted.

## Review
A second developer attacked the argument, and it holds for a network with one secret. Considered, and not built:

- **A second key, kept apart, that alone can replace the authority.** It helps only if it is kept better than `ca.key`, which no node needs and so can be kept as well already. And every node would need a new certificate while it runs.
- **The log lists each certificate that it accepts,** so that a newly signed one is of no use. Then an operator who has lost the certificate could not get back in, and a thief who took the folder has that certificate too, and may use it first.

A third look agreed. The thief and the operator hold the same secret, so whatever one can send the other can, and no node can prefer either. A threshold of several keys only moves the question to the theft of that many.

## Listed again
The argument shows only that no message can replace the authority. The operator also has the machines, so nodes could trust two authorities while each gets a new certificate, in rolling restarts.

## Rolling restarts replace the authority
That needed no code. Nodes have always trusted each certificate in `ca.crt`, and `weft certs` makes a new authority beside a copy of the cluster file. Nobody had tried it, and the manual said that only a recovery would do.
`TestAStolenAuthorityIsShutOutOfARunningNetwork` follows [the steps](../docs/nodes.md#replacing-the-authority) on real processes. A transaction is saved after each restart. Every node answers the thief before the last round, and none after it.

It replaces a marked test, which wanted `weft operator replace` alone to shut the key out. The argument above shows that no command can.

**Limits.** A memo's name follows `ca.crt`, so two of the rounds count as reboots, and need all sequencers. Until the last round, the thief can still do harm that only a recovery undoes.

## With machines
A listed machine's key follows from the authority's, and certifies the nodes that healing adds. `weft certs` makes new keys for the machines and for those nodes too, so again no code was needed.
The steps pause healing, or a machine could certify a node that the new folder lacks. `weft restart` needs an operator's certificate throughout, so that is replaced before the last round, and again after it.
`TestAStolenAuthorityIsShutOutOfANetworkOfMachines` follows them.
