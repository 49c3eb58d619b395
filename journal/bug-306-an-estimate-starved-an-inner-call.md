# Bug 306: with its estimate, a transaction succeeded without doing all its work

## How it showed
The tester of [bug 305](bug-305-access-lists-differed.md) also saw six estimates differ from go-ethereum's. A developer then ran 8,000 random calls, on go-ethereum's state, with the gas that Weft had estimated.
None failed. But 333 left another state than with all their gas, and with go-ethereum's estimate 282 of those were right.

## Cause
The search took any run that succeeded for enough, and tried first exactly what the call had used. An inner call gets only 63/64 of what is left, so it then runs out of gas.
A caller that ignores the failure, as with `try` or a relayer's `call`, can finish on the last 1/64. The receipt says success, and the inner call's writes and events are missing.
go-ethereum has the same test, but begins with 1/63 to spare, which usually hides it.

## Fix
A try is enough only if it has the writes and the logs of the run with all the gas (`leastGas`, in `ethapi/call.go`).
A contract may record the gas that is left, and would then be given all of it. So if values differ, one more run is made with nearly all the gas. If they differ there too, only the numbers of writes and logs are compared.

A first attempt compared only those numbers. That left 13 of the 333.

## What still differs
Neither node looks for the very least gas, so their numbers are seldom equal. Weft's is over 1/64 above go-ethereum's only where that one starves an inner call.
An inner call may still be starved if that changes no write and no log.

## Tests
In `internal/gateway`, `TestEstimatesAreEnoughForGoEthereumAndCloseToItsOwn` compares errors, numbers and the resulting state for 1,000 random calls, and passed once with 8,000.
`TestAnEstimateCoversACallWhoseFailureIsIgnored` sends such a transaction. Both fail without the fix. `TestAnEstimateIsCloseForAContractThatRecordsItsGas` guards the exception.

## Cost
A few more runs for such contracts. One that does more when it has more gas is given enough for all of it. No format or message changed.

## Review
In the runs of [bug 305](bug-305-access-lists-differed.md)'s review, go-ethereum succeeded with each of 210 estimates. That fuzzer does not compare their effects.

## The residue: a contract that records its gas
A tester of suspected bugs had a relayer log its inner call's success and the gas that was left, as ERC-4337's EntryPoint does. With the estimate, the log said false. Once any value varied with the gas, no value was compared.

Now only those words are left out that differ between all the gas and nearly all of it (`ethapi/effects.go`). Such a word may hold a flag too, so the try must also have no more failed calls than the run with all the gas.
To count only the failed calls would miss a contract that looks at its gas and skips the call.

`TestAnEstimateCoversAnInnerCallOfAContractThatRecordsItsGas` has those three cases, and each fails without the fix. An estimate keeps four bytes for each word of its logs.
A choice that shows only in the very word that holds the gas, and fails no call, can still go unseen.

A tester broke the first form of that, which made only one run with nearly all the gas. Words that follow the gas, such as dice or its lowest byte, were the same there by chance, and the estimate became 16,777,216.
A word that differs is now looked at in up to 20 runs, with uneven amounts down to half of the gas. It is left out if it changes in the first, or more than once. `TestAnEstimateIsCloseHoweverAContractRecordsItsGas` fails with the first form.

## The last residue: a choice in the word that holds the gas
Leaving a word out also left out a flag that was packed into it. To compare bytes or bits was worked through, and fails: the highest bit of the gas looks just like such a flag.

So if the estimate's run differs at all from that with all the gas, a second search compares the choices themselves: how each comparison and each branch came out, by its place in the code (`evm.Choices`).
They are judged as words are, so a coin that is tossed with the gas is still left out. `TestAnEstimateCoversAChoiceThatSharesItsWordWithTheGas` lost only its mark. It and `TestAnEstimateCoversABranchThatSharesItsSlotWithTheGas` fail without this.

A contract that records its gas costs two more runs with a tracer, or some dozens if it also chooses by it. What such a contract merely computes from its gas differs with any amount, so no estimate can keep it.

## A regression: a job that stops when its gas runs low
A tester of estimates had a keeper's loop go through 4,200 entries while it had gas to spare. With its estimate it did only 4,000, where the second release is right.
The probes went down to half of the gas, which was less than the job needed. So its cursor changed in each, and passed for a record of the gas.

A probe now counts only if it has done at least as much work as the run with all the gas. To probe only above what that run used was not built: such a loop keeps a reserve, and stops early there too.
`TestAnEstimateCoversAllOfAJobThatStopsWhenItsGasRunsLow` fails without it.

## A regression: a cap on the gas that is passed on
A tester of estimates had a call log `gasleft()`, and pass on at most 10 million gas. It was estimated at 10.1 million, where the second release gave 26,852.
Below the cap a comparison comes out the other way, and any such choice counted, whether or not it changed anything. So did a callee's record of its gas, which is steady above the cap.

A try that differs is now put to an exact test first (`differsOnlyByItsGas`). The call runs with all the gas, but is told the try's gas, and is made to take the turns of the run with all the gas (`evm.Path`).
If that has just the try's effects, the try's own choices changed nothing. Otherwise the probes judge as before: they are still needed for dice, whose choices do change the effects.

`TestAnEstimateIsCloseForAContractThatCapsTheGasThatItForwards` gave 1.0 to 10.3 million without it, and now gives under 30,000. Each such try costs six more runs, three with a tracer.
A path holds 262,144 turns and 4,096 readings of the gas. A call that passes those, or also throws dice, can still be given its whole cap, which is enough.

## A choice by arithmetic
A tester had a contract compute `n = gasleft() / 4e6`, and store `div(n, n)` in one word with its gas. With the estimate of 26,405 it stored 0, and with all the gas 1.
`evm.Choices` saw only comparisons and branches. The exact test was blind too, even to such a flag in a word of its own, since it told the contract the try's gas.

No kind of instruction is special now. `evm.Choices` has the result of every computation, and a result that is steady in the probes must be the same in the try.
The exact test has probes too, which keep to the path and scale each reading of the gas. So the gas of a capped callee still counts as a record. The two searches became one (`gasJudge`, in `ethapi/enough.go`).

`TestAnEstimateCoversAChoiceThatIsMadeByDivision` lost only its mark. All four cases of `TestAnEstimateCoversAChoiceByArithmeticWhereverItIsMade` fail without this.
On real processes the tester's case now gets 4,038,380, and stores 1. Of that script's 21 other calls, 20 have the same answer as before, and one is 0.3% lower and enough.

A try that differs costs two runs with a tracer in place of six runs, but the tracer does more. So estimates are no faster: one of 2.3 million gas that hides a starved call beside its gas took 3.6 s before and 3.7 s after, and can still time out on a busy machine.
A steady result of arithmetic on the gas raises the estimate even if the contract makes no use of it.

## Two regressions: thresholds that passed for dice, and estimates that timed out
A tester of clients had one loop ask `gasleft() < need` for jobs of 9 and 12 million gas. The estimate was 36,181, and both jobs were skipped, where the second release is right.
The probes went down to half of the gas, so they passed both thresholds, and what changes twice counted as a record of the gas. So did one threshold just under the request's `gas`, since a change in the first probe counted double.

True runs are now probed only within the top 1/1024 of the gas, where dice fall otherwise and thresholds hardly lie. Only the runs that keep to the path still go down to half. No change counts double.
`TestAnEstimateCoversEachJobThatAsksForGas` fails without this in all three of its cases. The tester's script now gets the same log with each estimate as with all the gas.
A contract that throws dice, or outruns its path, and also records its gas only coarsely, now gets a higher estimate than it needs.

The same tester sent twelve estimates at once, of 4.5 million gas with one step behind `gasleft()`. All timed out, since a real difference took twenty probes with the tracer.
Now plain probes go first, and a try with the same effects as one that was not enough needs no second look. On three busy cores, in one run each, one such estimate took 0.34 s of CPU in place of 1.74 s, and twelve were answered in 9 s.
The tester measured under 0.1 s for the second release. No test shows this, since it is a matter of time.

## What is left, and why
`gasleft() + 2^24 - 4e6` has bit 24 set only with 4 million gas. One author means that as a flag, and another as a record of the gas with an offset. Their code and runs are the same, so no estimate can be high for the first and close for the second.
The only rule that serves the first gives all the gas to every contract that records any. Clients that add a margin to an estimate would then pass the limit of a transaction, and be refused.
`TestAnEstimateCoversAFlagThatIsADigitOfTheGas` shows it, and is marked.

Two thresholds of one loop that both lie within 1/1024 of the request's `gas` still pass for dice. A flag is also missed if its place has results that follow the gas too: in another round of one loop, or by a collision among the 16,384 places. That could be mended by keeping every result of a run apart, which are millions. It was not built.

## The rule that gives all the gas, tried
[The patch](patches/all-gas-if-effects-differ.patch) takes a try for enough only if its writes and logs are exactly those with all the gas, and deletes the judge: 330 lines fewer.
The marked test then passes. But 8 of the other 14 tests of estimates fail, each for an estimate that is far too high. A contract that only stores its gas gets 16,777,216 in place of 43,104.
That is the cap of a transaction, so a wallet that adds any margin is refused, and that would be every bundle of ERC-4337. A team's default stake would also hold few such transactions at once.
That is worse than the bug, so it stays a patch.
