# Bug 62: a quota was asked only about the first prediction

## How it showed

One address without a key left transactions behind nonce gaps. They did nothing as predicted, and filled 72 KiB each once a flag was set and the gaps were closed.
That took the shared quota of state past its end, and every wallet was refused from then on. The same trick deployed contracts on a quota that may not deploy.

## Cause

There were three ways from a harmless prediction to a dear run, and the quota watched none.

1. The pool kept its first admission, however often it predicted the job again.
2. The lane predicts on other state than the gateway, and submitted whatever its own run needed.
3. A saved attempt that is void is retried, and must run. Only its signed gas bounds it, and nothing bounded how many there were.

## Fix

1. An admission is good for one run (`txpool/bill.go`). It is given back when the job waits, and the quota is asked before every submission or offer until the job is saved.
2. An offer says what was admitted. The lane returns a job whose run adds more, with what it needs, and the gateway has that admitted or refuses it (`lane/serial/admitted.go`).
   While the quota has room for the worst that the client's unfinished transactions can do, the lane is given any number of bytes, so a busy contract whose runs vary costs no round trip.
3. A client's unfinished transactions are bounded by their signed gas (`quota/stake.go`). Through all gateways together they can fill an eighth of the free state, or three eighths if they linger. Further ones wait, and are not refused.
   An address that is past its share by a quarter of the quota may send nothing; before, it was a tenth and 1 MiB, which is more than a small quota has.
4. A creation whose init code has an instruction that deploys needs leave to deploy, whatever its prediction does.

**What remains.** A client that may not deploy can still do so through an existing factory, if it changes the state between its attempt's prediction and its position. The attempt is then saved and void.
To stop its retry would break P1, and to make it fail would let a quota change an outcome, against P2. Exact attempts can't be void, but to demand them of every wallet would stop busy contracts. The code is charged as state, within the bound above.
`TestASavedCallDeploysNothingAgainstItsQuota` shows it, and is expected to fail. The README lists it.

## Tests

`internal/gateway/txpool/misled_quota_test.go` has one for each of the four, with a real meter on the scripted network, and one that a burst beyond its stake only waits.
The four reproducers on real processes are in `lab/cases/clients` and `lab/cases/pool`.

## Cost

- Protocol: `Offered.Admitted`, `Returned.Needs` and the reason `NotAdmitted`.
- Speed: under a quota, each offer takes the meter's lock twice, and the lane counts the growth of runs whose client may not deploy. A client that signs large gas limits has fewer transactions under way:
  on the quota of `weft init`, about 150M of signed gas for each address and gateway. None of this was measured. A network without quotas has no stakes.
- A keyless creation that would only revert is now refused, where it got a receipt.
- A transaction whose submission went unanswered, and which the quota no longer admits, now gets "unknown".

## Attempts that failed

At first a job whose submission had gone unanswered kept its stake while it asked for the next. A few of them could fill the client's stake, and then wait for one another for ever. Now such a job gives its own back first.
And a transaction had to fit within the limit as a whole, so a client's small ones could keep its large one waiting.

## Review

A tester who had not written the fix followed every way to a submission, in the pool and in the lane, repeated runs and runs on guesses included. Each passes the quota or the offer's bound until the job is saved.
Honest bursts on a network from `weft init`, with and without a key, found [bug 87](bug-87-a-stake-taken-out-of-turn.md). The remainder had no test, and now has one.

The changes to existing tests took marks off, gave the scripted gateway a meter, and let a spring settle before the submissions are released. None is less strict.

A developer who had not written the argument under "What remains" attacked it, and it holds. Two more ways were worked through, and not built.

- **Exact attempts only for calls whose code can create.** The retry may call a contract that the first run never looked at, since the state can name it. So every contract that calls another would count.
- **A mark on the attempt that makes its creation fail.** The log would still decide the outcome. But plain go-ethereum would replay it to another, and P2 is judged by that.

A second developer tried two more, and the argument still holds. **To drop a void attempt's retry if it would deploy** makes a saved transaction vanish, or leaves its nonce open for good.
**To refuse beforehand every call that reaches code with `CREATE`** misses a contract that the state names later, as above, and refuses every swap through a router that can also make a pool.

## The remainder is mended, under rules 2

The argument above turned down a mark on the attempt, because plain go-ethereum would replay to another outcome. But the limit on code is such a rule already, and the oracle states it again for itself.
P2 needs only that the log decides the outcome, and a mark in the log does.

The sequencers stamp `NoDeploy` on a transaction's first attempt if its payer may not deploy, and copy that to every retry, whichever gateway or lane makes it. A run with that mark which
ends with new code in the state fails as a whole, and uses all its gas (`evm/deploy.go`). Its receipt has `"mayDeploy": false`, and its trace names the reason. Gateways still refuse what they can foresee, so clients normally get an error and no receipt.

| Choice | Option | Why |
|---|---|---|
| When the run fails | As soon as it reaches `CREATE` or `CREATE2` | This was the first design, and was not built. The interpreter and compiled traces check the budget of gas at different points, so they agree only if such a run counts as needing all its gas. That passes its claim of gas. So each predictor would have to know the mark, or even an exact retry would be void, and an adopter does not know who sent the transaction. It would also fail calls that are allowed today, whose creation is reverted or destroys itself |
| | **At its end, if it leaves code** | That is what the quota calls a deployment. The run reads the same keys and does the same work as without the mark, so it stays within the claims of a prediction that never heard of it. Both ways of running share the one check |
| Who sets the mark | The gateway | It needs a field in offers and submissions, and is as old as the gateway's copy of the quota |
| | **The sequencers** | They have the quotas, and the submission names its payer. The price is that a deployment which is under way when the operator forbids it fails, where it used to succeed |

`TestASavedCallDeploysNothingAgainstItsQuota` passes, and fails without the rule. `TestARunThatMayNotDeployFailsAsTheOracleSays` holds the interpreter, the traces and the oracle to each other in eight ways of creating.
`TestASavedCallThatMayNotDeployFails` has a real gateway adopt such a call, and ends with `weft verify`. In the simulation, gateways name different payers for one transaction.

## Review of the remainder

On real processes, nine saved calls that may not deploy were retried on a key that the lane was busy with, whose other callers use the newest contract. Each failed, and kept its receipt and trace after pruning and after a recovery. `weft verify` passed each time.
One more was void when the network was lost. It failed in the recovered network, as it should. The tests fail without the rule.

The review found [bug 348](bug-348-a-tentative-sponsors-bar.md), and that such a call left a gap among its block's logs ([bug 347](bug-347-spoiled-claims-of-logs.md)).
The judge of the promises now replays a receipt with `"mayDeploy": false`. It passed a run with a barred creation and a barred call to a factory.
