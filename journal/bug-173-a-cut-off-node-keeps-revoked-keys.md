# Bug 173: a node that is cut off keeps revoked keys and the old list of nodes

**Fixed by [leases](#leases), and for the operator's certificate by [a pass](#the-operators-pass). Open for [removed nodes that kept data](#removed-nodes).** The sections before that tell of the first, partial fix, and of why leases were turned down then.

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

## Leases
The review above dismissed a lease because "a revoked key would still work for that minute, unless each revocation waited it out". But a revocation has to wait only for a gateway that does not confirm it, and 10 s will do.
Then the promise is whole: **once `weft team revoke` has succeeded, no gateway honours the key.** `RevokeKeys`, which mended one case with a protocol of its own, is gone.

- **The lease runs from the question, not the answer.** A gateway reads the teams twice a second, from a leader that a quorum confirms after the question has come. So the reply has every revocation from before the question, however long it took.
- **The clock counts suspension, and each call looks at it.** A timer would not do: a gateway that wakes would serve the calls in its sockets before the timer has run.
- **When the lease ends, keyed WebSockets are closed** with 1013, "try again later", since subscriptions would go on otherwise. A new request waits up to 5 s for the lease, and then gets 503.
- **A transaction that already waits** at a gateway, for a nonce or a group, would have outlived all that. So each submission names its key, and the rules turn it down unless the transaction is saved already.
  That takes the path of "the log is full", through `refuse`, so a refusal still means that the submission never executes. If the team has sent the same bytes under another key, the transaction goes on under that.

| Option for the key's check | Why not, or why |
|---|---|
| The gateway drops what waits when it hears of the revocation | It may be the one that is cut off, and an attempt may be on its way or at the lane |
| The leader checks before it proposes | A revocation may be among its uncommitted records |
| **The rules check** | Chosen. It costs 8 bytes in each submission, and one lookup for each keyed one |

### The list of nodes
Sequencers, relays, hosts and history nodes take calls from gateways and lanes only under the same lease, and `weft node remove` waits it out for those two roles.
They already asked the leader for the log's end each second, and the answer has the list's revision, so a healthy network sends nothing more.

| Option | Why not, or why |
|---|---|
| Every caller needs the lease, but for Raft and the operator | Ten seconds after the sequencers were lost, history and hosts could no longer fetch the last batches from the relays. Those may be the only copies |
| Only the leader renews it | A group that is cut off from the leader alone works today, through the relays, and would stop |
| **Gateways and lanes need it, and relays pass it on** | Chosen. Those are the nodes that clients reach, and so the likeliest to lose their keys. A lease that is passed on never grows |

A sequencer without a lease answers "not the leader". Any other error would make a submission that it never took seem ambiguous.

### What it costs, and what is left
Once the log has been down for 10 s, keyed calls fail. Gateways are not ready then anyway.
A node that is cut off still takes the calls that copy and mend data from a removed sequencer, relay, host or history node, and from an old certificate of the operator. The commands name such nodes.
A gateway that was itself removed in the last 10 s, and is cut off, is not waited for by `weft team revoke`.

### Tests
`TestAGatewayThatHearsNeitherTheLogNorTheOperatorRefusesARevokedKey` has lost its mark, and the two tests of `RevokeKeys` are gone. `TestAHostThatIsCutOffRefusesARemovedGateway` also runs real processes.
`gateway/quota/lease_test.go` has the lease's edges. With the rule taken out, `TestWhatWaitedUnderARevokedKeyIsRefused` and `TestATransactionThatWaitedUnderARevokedKeyNeverRuns` fail. The judge's X3 now asks every gateway, not only those that confirmed.

## Review of the leases
A second developer tried these on real processes, and found no fault.

- **A minute without a leader,** under load. Seven kinds of reads of the past, an old receipt among them, already fail after 1 s, since each needs the leader. So the lease on the list of nodes takes none of them away.
  After 15 s they failed with errors, never with null, and a keyed call got 503. The first receipt came 0.16 s after the new leader's first answer. All 153 transactions ran once, and a filter had all 153 events.
- **Overload:** 8,000 transactions a second for 20 s on two cores, which took 2,700, so that receipts waited for up to 39 s. All 420 keyed calls were answered, the slowest in 64 ms.

Only read:
- A healthy network sends nothing for the list's lease, and a node that starts has it with its first answer from the leader, which readiness needs too.
  In an outage each node asks one relay ten times a second, beside the four questions a second to each sequencer that it asked before. Large networks were not tried.
- `weft team revoke` need not wait for a gateway whose removal has returned: by then no node gives that gateway any data, or saves what it sends.

## Two cases that were left
A tester showed both on real processes.

**A gateway that had just been removed, and was cut off, honoured a key for 5 s after `weft team revoke` had succeeded.** The command waited only for listed gateways.
The leader now says how long it has had its list, and the command waits until that is a whole lease. So a revocation takes up to 10 s just after a change of nodes, or after the leader's start if the nodes have ever changed.
`TestARevocationWaitsForAGatewayThatHasJustBeenRemoved` fails without that.

**A host that was cut off from the other nodes answered an old certificate of the operator.** `weft operator replace` now tells each node itself. Unlike a list of nodes, that gives no rights:
the new certificate is the proof, and it shuts out only older ones. `TestAHostThatHearsOnlyTheOperatorRefusesAnOldCertificate` fails without that.

**That left** a node that neither the other nodes nor the command reach, but a thief does. `TestAHostThatHearsNobodyRefusesAnOldCertificate` was expected to fail.
To put the operator's calls under the lease would close it. That was not built, since a node can't tell a cut from the loss of all sequencers, and `weft backup` must then still copy state and history for the recovery.

`weft init` also took over a `certs` folder whose cluster file had been deleted, so the new network admitted all that the old one had revoked. It now refuses that folder (`TestANewNetworkTakesNoOtherNetworksCertificates`). One that is copied in later is not noticed.

## The operator's pass
The last case was more than a leak: `weft node give-up` needs no leader, and can lose saved transactions. The argument against a lease for the operator had assumed that a certificate is the only proof. But the operator also has `ca.key`, which the thief of a certificate lacks.

**Without its lease, a node now obeys only an operator who shows a pass.** That is the operator's certificate, with the same number, signed anew for a key that exists only in the command's memory.
`certs.Load` makes it wherever the folder has `ca.key`, so no command has a flag or code for it. Health and the list of nodes stay open, so that `weft status` works anywhere. `weft operator replace` and `weft node remove` wait a lease out for a node that does not confirm.

| Option | Why not, or why |
|---|---|
| A pass in a file, valid for some hours | It would be stolen with the certificate, and needs right clocks just when they are in doubt |
| The certificate of `AsAuthority` for every command | It can't be revoked, so a replacement would no longer end a running command, and the leader takes its number as the one to revoke below |
| A lease from most of the other nodes, in place of the leader's | It would spare `ca.key` in some outages, but not when most machines are lost. Not built |
| **A pass with the certificate's own number** | Chosen. An earlier release takes it as the plain certificate |

**The lease had not covered the operator at all.** It is granted for a revision of the roster, and a replacement did not raise that. So a node that heard the leader's answers, but had missed the new roster, would have kept its lease. The replacement now raises the version that quarantines count by.
A counter of its own would be clearer, but an earlier release would drop it, and then never reach the leader's revision. The head, which carries the revision, is a stored shape.

### Removed nodes
Hosts now answer no node without their lease, so a removed node gets no state. **The first try also put hosts' calls to relays and sequencers under the lease, and was wrong.** A new leader has its own lease up to 250 ms after it opens, and a refused host asks again up to 100 ms later.
So the log could save a transaction before any host followed it. Two tests of `ops/roles` that restart the sequencer just then failed, with a log that did not open: by the code, it waits for a host that has no batch. In an outage, hosts would also have asked every source ten times a second, and could not have copied the last batches.

So sequencers, relays and history nodes still answer every listed node that keeps data. A removed one can copy the log from before its removal from a node that is cut off, and a removed sequencer can still send it Raft's messages.
No lease can end the second, since Raft is how a lease comes about. That is a known issue: `TestARelayThatHearsNoSequencerGivesARemovedNodeNoLog` is expected to fail.

### Cost and tests
A command that needs no leader now needs `ca.key` in an outage of over 10 s, and a running backup without it pauses. A healthy network sends nothing more.

`TestAHostThatHearsNobodyRefusesAnOldCertificate` has lost its mark. Its thief used to call from the operator's own folder, and now has no `ca.key`.
`TestWhoIsAnsweredWithoutALease` has each kind of caller at each role, and then brings the network back with no command. `TestARevocationRaisesTheRevision` has the revision.

## Two more tries for removed nodes
Neither was taken. Each changes only `copiesLog`, and was run once with the 73 fast tests of `ops/roles`, and not on real processes.

| Who needs no lease | Result |
|---|---|
| Only a sequencer, as the caller | The marked test passes. But in three tests the log does not open again, among them two cases of `TestAPowerLossOfUnderAnHourNeedsNoPerson`. The likely cause is that of the first try: the leader waits for a node that has no batch, which gets none until the leader answers |
| A sequencer, and whoever copies the log from one ([the patch](patches/relays-under-the-lease.patch)) | The marked test passes, and every restart does. Only `TestWhoIsAnsweredWithoutALease` fails, which demands that relays answer hosts and history in an outage |

**The second would turn the marked test green, and leave the bug.** The removed node would ask a cut-off sequencer instead, which has an archive too, and a removed sequencer could still ask anybody.
And it trades data for secrecy. Ten seconds after the sequencers were lost, history and hosts could no longer copy the relays' last batches, which may be the only copies. That is from the code; no test was written for it.

**Why no rule at the node can end it.** Take the sequencers A, B and R, and let A hear only R.

1. B is down, and nobody was removed. A and R must elect a leader and exchange the log, since a minority may fail.
2. R was removed while A was down, and now B is out of A's reach. A must refuse R.

A has the same disk and gets the same messages in both, so it can't do both. Only the removal could differ: it would have to wait for every node that keeps the log, and then one dead node would block the removal of another.
So the command names the nodes that have not confirmed, and the operator stops those if the key may be stolen.
