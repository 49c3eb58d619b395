# Bug 72: resends feed an overload

**Open.** It was measured, and no fix was found.

## How it showed

Clients give up after 2 s and send again. Once the backlog is large, receipts stop, and it outlasts the load that caused it.

## Cause

One run had the network on three cores and the generator on a fourth: 14,000 tx/s for 15 s, and then 1,000.

- Receipts fell from 6,800 a second to about 1,000 by the sixteenth second, and to none from the twenty-ninth on.
- The 150,000 transactions in flight made 60,000 to 80,000 calls a second. Checking signatures and predicting had a tenth of the gateway's CPU. Most of the rest went on reading, parsing and answering resends.
- While the generator counted no receipts, the gateway still gave about 3,000 a second. So they reached their clients after those had given up, and the same transactions came again.
  The generator was short of CPU too, so the run does not say on which side the calls queued.

A resend joins its original in constant time since [bug 67](bug-67-many-waits-for-one-transaction.md), and that was in this run. What is left is the fixed cost of a call.

## Attempts that failed

These were worked through, and not built. Clients with a fixed time-out call at a rate that goes with the number in flight, whatever they are told.

- **A smaller backlog.** Those who are refused come back too, so the calls do not become fewer.
- **Reading the socket more slowly,** to leave the cores to predictions. Every answer on that connection is then later than its client's time-out.

What could work is a much cheaper path for a call whose bytes the gateway has already, with recent receipts kept at hand.
A group that is only slow to answer is also still called "down" in refusals.

## Tests

`TestResendsDoNotKeepAnOverloadGoing` in `lab/audit/known` is expected to fail.

## Cost

None.
