# Bug 684: the first team to send a published deployment can stop its wallets

**Open.** A model that tested teams suspected it from reading, and the test confirms it.

Some contracts, such as Safe's factory, are deployed by a transaction that their authors sign for each chain, and publish. Any team can send those bytes with its key.
A creation with a chain ID counts as that team's own (`Payer.IsDirect`), so it may sponsor the contract firmly. Once it has used up its quota, calls of that contract without a key are refused. `weft team sponsor --stop` ends that.

| Option | Why not |
|---|---|
| Make every sponsorship that a team takes on itself tentative | It closes the hole. But the manual promises that a sponsor can stop its own contract's wallets, and teams may rely on that |
| Make it tentative if the creation has nonce 0, as published ones do | So has the first deployment of every team |
| Have `weft_sponsor` take a signature by the deployer | The only proof that the sender is the team. It is a new argument, which programs of today don't give |

None was built: nothing in the bytes tells a team's own from those that it has found. So the operator should send such deployments, before teams do.

`TestTheFirstToSendAPublishedDeploymentCannotStopItsWallets`, in `ops/teamadmin`, is expected to fail.
