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
