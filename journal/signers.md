# Who signed it

**Problem.** A gateway recovered each sender once, and every run took it from the entry. So a wrong core could have a transaction run as another account, with two runs agreeing.
The authorities of EIP-7702 were recovered in the same way, which [the second reading](a-second-reading-of-two-runs.md) had missed.

**The idea.** A wrong recovery gives an address whose key nobody has. Such an address has never sent, and the sequencers place only an account's next nonce.
So the log itself rejects a wrong sender unless the nonce is 0. If every first nonce is recovered twice, no wrong address ever gets a history.

| Option | Recoveries of 50 µs | |
|---|---|---|
| Each second run recovers | Three for every transaction | A forerunner has about 45 µs in all. And the entry is in the log by then, with a sender that has to be voided by a new rule |
| Another gateway, for every transaction | One | Five cores at 100,000 tx/s, and a round trip for each transaction whose witnesses are cached |
| **Another gateway, for nonce 0 and for authorizations** | One for each new account, and for each signature of a type 4 transaction | Taken. A known sender pays two comparisons |

The first two were not built. Authorities are always checked: a wrong one only makes its authorization seem stale, and the transaction still runs.

The question is a case of the [panel](two-runs.md) with `protocol.Signers`. So it has the same choice of machines, hedging, third opinion and quarantine, and no message of its own.
It leaves with the job's first fetch of witnesses, which a new account nearly always needs: none of the pool's transcripts changed. Clients take turns in its line.
An outvoted gateway answers "unknown", since its job is already filed under the wrong sender.

## What we had missed
**A refusal rests on the sender too.** The first version checked only before a submission, and before "nonce too high". Seed 356 then had a gateway misread a duplicate with nonce 3.
It was over its quota, so the gateway asked the log whether the nonce was used, about the wrong account. It refused a transaction that had run (P4).
Now no refusal is given for a sender that the log does not know until another machine has confirmed it. Under a flood of new accounts, each refusal thus costs one more recovery, on some other node.

Not measured: a load of only new accounts on real processes.

## Tests
`TestAWrongSignerReachesNeitherTheLogNorARefusal` and `TestAMisreadDuplicateIsNotRefused`, in `gateway/txpool`. In `lab/sim` the machine that computes wrongly also misreads signatures, and one planted bug leaves out the check.
