# Bug 196: while a group is down, one client can have all new transactions refused

It came with the fix of [bug 171](bug-171-unfinished-transactions-had-no-bound.md), which stays: without it the sequencers' memory has no bound.

## How it showed

The tester of that fix found it on real processes, three times of three. One group was down. One client sent calls of 128 KB to one gateway, which were predicted without that group, turned out void, and then needed it.
To make voids likely, the sequencer was paused for 0.3 s while another transaction changed what the calls read. After about 2,080 of them, in 150 s, new transactions for the other groups were refused too, until the group was back.
That breaks P5. Nothing was lost, and no answer was wrong.

## Cause

A gateway's 32 MiB bound only transactions that are under way. One that is saved and waits for a group counts only against the gateway's whole room, of which one client may have 490 MiB. The sequencers have one bound of 256 MiB for everybody,
and beyond it they turned down every new transaction, even one that could not add to what waits.

## Fix

- **At the gateway.** The pool counts what the sequencers keep of each client's void attempts, until their transactions have ended. While that is 16 MiB, the client's new ones are refused, with "try again later".
  Each gateway counts for itself and forgets when it restarts, so about ten addresses still reach the sequencers' bound.
- **At the sequencers.** Beyond the bound the log is *crowded*. It takes a new transaction only if its attempt is exact, and was predicted on its very witnesses and block. Such an attempt can't be void, and it ends whatever group is down.
  Any other is turned down as inexact, and the lane makes an exact one, as it does after eight voids. All new ones are refused only while attempts that are under way have over 32 MiB, and those end by themselves.
- **A void attempt is kept without its claims,** which nothing needed. Before, a retry with thousands of keys took far more room than its transaction had been admitted with, and than the gateway counted.

So the invariant is: **what can wait in the log for a group does not grow while the log is crowded, and never keeps out what can't.** Should predictions be wrong even on the right values, the log still takes nothing beyond twice the bound.

## Tests

- `internal/sequencer`, with a small bound: `TestVoidsThatWaitKeepOutNobodyElse`, which was expected to fail, and `TestBeyondItsBoundTheLogTakesOnlyWhatCannotBeVoid`, which also covers a retry with many keys.
- `gateway/txpool`: `TestOneClientLeavesOnlySoManyVoidsInTheLog` leaves 46 MiB of voids without the first part. `crowded_test.go` has a busy contract and a chain of nonces commit in a crowded log, and keeps the attack's calls out of it.
- `attempt/finish`: `TestACrowdedLogTakesOnlyARunThatItsEntryWouldRepeat`.
- The simulation's full log is now crowded for a second afterwards. Unless predictions are being spoiled, no entry that it takes then may be void.

The tester's case was run again on real processes, with 32 addresses and two gateways. The voids stopped at 2,094, which is the bound, and the next 1,800 such calls waited at their gateways. Nobody was refused, before or after a restart of the sequencer and the gateways.
A chain of 300 nonces took 0.57 s, where it takes 0.03 s below the bound. Once the group was back, every saved one ran once. The sequencer peaked at 1.6 GB.

## Cost

- **Speed, while the log is crowded:** the writers of a busy key, and a sender's nonces, take turns of a round trip or two. On the scripted network, with round trips of 1 ms, 200 mints and 50 nonces took 0.8 s.
  A busy contract that is offered more is overloaded until the group is back, and many addresses together can still bring that about. A fair share of the log would need it to say whose a transaction is ([bug 145](bug-145-accounts-are-not-exact.md)), and addresses are easy to come by ([known issue 157](../docs/known-issues.md)).
- A client that has 16 MiB of voids waiting is refused at that gateway even for transactions that do not touch the group. That takes about 20,000 ordinary ones.
- **Format and protocol:** `Proposal` and `Submission` each have a new field, so Raft's records have changed. The golden files were recorded again.

## Review
A tester ran the first part on real processes, with one sequencer, two gateways and a group down. In three runs, one with chains of nonces, the client was refused from about 130 saved calls of 128 KB on. It found nothing wrong:
- Other addresses were served at both gateways, and so was the same address at the other one.
- Every resend of a saved transaction was told that it is saved, at both gateways and after a restart. Duplicates got their receipts, also just after another gateway had run them.
- Once the group was back, every saved transaction ran once, none of the 180 refused ones ran, and the client was served again.
- With no group down, 3,900 such calls in bursts of 300 and 400 met no refusal.

A restart of the gateway let the client in again. That, and the keys that went uncounted, led to the other two parts.

A second tester ran the other two parts on real processes, three times, with a group down and about 2,100 voids of 128 KB from 64 addresses. No answer was wrong, and nothing was lost.
- With three sequencers, the leader was killed, then wiped, then killed with the lane, and at last all sequencers, gateways and the lane were killed together. The log stayed crowded: no more of the attack's calls were saved, and the sequencers peaked at under 1.6 GB. So bug 171 stays fixed.
- Meanwhile six contracts had 9,455 calls in that run, some of which read their block or came in chains of nonces. None was refused, though 40 met a dead gateway, and the longest wait was 1.5 s. Each had a count of its own. Once the group was back, every saved one ran once.
- Six times a second group was paused amid 700 large calls for it. Others were still served.
- **A busy contract on a healthy group is overloaded,** as the cost above says. Offered about 1,100 calls a second for 5 s, it answered each within 41 ms before the log was crowded. Then it ran about 200 a second, and calls had waited for up to 5.8 s when the watch ended.
  At first over a third were refused, and so were a few heavy calls. With the fix of [bug 256](bug-256-others-waiting-transactions-leave-no-room.md) none was, but the rate was the same.

The tests fail without the rule for a crowded log, and without the bound. None of the sequencer's tests for the bound fails without the last resort at twice its size.

## Still open
A crowded log slows everybody's busy contracts. `TestABusyContractKeepsItsRateWhileTheLogIsCrowded` shows that, and is expected to fail.
To demand exact attempts only of payers that have voids waiting was worked through, and not built. Each new address could then add voids, until the log is at twice its bound and takes nothing at all.
