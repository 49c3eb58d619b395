# The finisher as a dataflow executor

## The problem

[The lane's loop was the ceiling](first-run-of-the-new-path.md), so most contended transactions now skip its prediction, and reach the finisher with only their gateway's claims and witnesses.
The finisher was built for right predictions. It ran every entry at once on a worker, and repeated a run with wrong inputs *inside its loop*. Without predictions, each link of every chain would have run twice, and the second time on one core for all chains together.

**The roofline.** At 100,000 tx/s of `peak` the pool's chain has 50 µs for a swap, and 17 at the goal of 60,000 swaps a second. A whole run takes 15 to 30. The loop may take 3 µs for each entry.

## The design

The stamped writers are a graph. The loop links each placed entry to its writers' results, and workers do the rest: they stamp the claims, gather the inputs, run, build the settlement and find whom to blame for a void.
The loop reads no claim of an unpredicted entry unless it has to ask the leader about that key.

- **One mutex, and steps of a few pointers.** A worker takes it once for each run, to publish that run and take the next. We sketched atomic counters and lock-free lists, and did not build them: the simulation can interleave steps, but not atomic instructions.
- **A worker goes on with its entry's *heir*,** and leaves other released entries to others. The heir is the waiter that takes the most inputs, of those for which the entry is the deepest writer. Without that condition, a user's own next swap can outrank the pool's next.
- **A worker wakes no other worker,** and wakes the loop only every 300 µs, before a slow run, and when it stops. The loop starts a worker for each two million gas that is ready. A quiet entry has the two hops that it had.
- **Results are found in pages of 64 positions.** They were in a map of two seconds' entries.
- **A predicted entry runs early only once its unpredicted writers are final,** other nodes' included. Its prediction can't have seen those. So a gateway's entry is never run twice.

## Replays after ordering

After 8 ms of runs without a pause, spare cores record the chain's entries 8 to 128 links ahead, on the chain's latest values. The chain's worker replays each [slice](slices.md) that is ready, and makes the whole run of any other.
A replay *foresees* an entry's outputs. Later entries then run early on those, side by side, and finality follows behind by comparing inputs, as it does for predictions.

That is simpler than before ordering. The block is known, and only stamped claims can vary, so a replay checks no other key. And since nothing is foreseen past an unknown input, **what is foreseen is always right.**
So each replay is compared with its whole run at no cost, where one in 1,024 used to be run again. A difference would be a bug: it ends all foreseeing in that finisher, and does no other harm.

## Inputs with the admission

A gateway's entry is placed only if its writers are settled. Yet if a writer was another node's, the finisher then asked the leader for the output: another round trip, and up to 1,000 requests a second from each shard.
On `peak` at 1,500 tx/s with two gateways that was 23% of their entries. The leader now puts those outputs in its reply. A lane node gets none: most of its writers are its own, and the leader would unpack them in vain. We did not time that gain.

## Measured

`go test ./internal/attempt/finish -run xxx -bench Finisher -benchtime 100000x` has the real loop and workers, and no sockets or other nodes. *Every* transaction of the workload is an unpredicted entry, 2,000 are open at a time, and each receipt is checked.
These are the least and most of three alternating runs of one to four seconds, with `GOGC=400`, on eight virtual cores of a quiet EPYC machine, beside three like processes. The old finisher was given the witnesses as its predictions, and nearly every entry had a wrong one.

| Thousands of tx/s | The old finisher | The graph | With replays | CPU µs: old; graph; replays | The loop's µs: old; graph; replays |
|---|---|---|---|---|---|
| One V2 pool | 26–34 | 33–36 | **67–73** | 55–71; 33–39; 83–95 | 29–38; 2.3–2.6; 3.4–4.6 |
| `peak` | 36–37 | 101–107 | **147–173** | 49–51; 27–30; 41–46 | 27–28; 4.1–4.8; 5.0–6.3 |
| Its payments | 80–100 | 422–444 | | 18–21; 11–12 | 10–13; 2.1 |
| `aave-v3` | 8–13 | 14.3–15.2 | 12.8–13.7 | 155–250; 87–94; 104–115 | 78–120; 4.2–4.8; 6.6–7.4 |

- **This stage meets the goal of 60,000 swaps a second,** on more than six cores. About two thirds of the swaps were replayed. No whole network has shown that rate.
- **The loop misses its 3 µs on `peak`.** Its profile is flat: first touches of attempts and results, and allocation. On separate virtual machines it was busy for about 10 µs for each entry, and under half of that was CPU time.
- **Replays cost `aave-v3` a tenth.** Over a third of its replays fail here, so only probes are recorded. This benchmark spoils every stamped witness, which is harsher than a network.

## Not built: running on past an unsettled input

A swap whose user has a payment in flight at a gateway waits for that settlement, and so does the pool's chain. Its worker could guess the balance, and go on.
But no later swap is final before that one, so the longest wait would stay the same. Only the catching up afterwards would go, and replays shorten that already.
The price would be wrong guesses. One would spoil everything foreseen after it, and a chain that never pauses would never recover without a way to call its guesses back.

How long a finisher waits for such an input is in [bug 364](bug-364-a-finisher-gave-up-for-good.md).

## What failed

- **Gas as the only measure of work.** With scripted runs of 21,000 gas and 4 ms, one worker was thought enough for 50 entries. A worker that has not emptied the queue within a millisecond no longer counts.
- **Predicted entries amid unpredicted ones** at first ran early on stale values, and could then foresee nothing. A fifth of the pool's swaps are predicted, so replays would have stopped at every fifth link. We found that by reading.
- **Fewer wake-ups of the loop.** A worker that stops need not wake it while another follows a chain, and so will soon. That gained nothing on a busy machine, and was not kept.
- **Whether a run can be recorded depends on what has been compiled.** So each simulated seed now has its own traces, or it would not replay exactly.

## Tests that changed

- `TestReceiptsOfRacingChainsAreThoseOfTheLog` showed that it had reached its case by a repeated run. No run is repeated there now, so it demands an input from the other gateway's settlement.
- The planted bug "a predicted input passes for its witness" was first looked for at seed 750. Makers compare their predictions with the witnesses, and so mended nearly every fault before a finisher saw it. A new fault spoils an input on its way to the finisher, and the search begins at seed 1.
- Four planted bugs are new: a wrong replay, one that passes for a final output, an admission's inputs passed over, and a missing input taken from its witness. One seed in sixteen has bursts that are replayed.
- The differential tests of slices no longer replay in another block, since nothing does.

## Review

We found no way to a receipt without a whole run on final inputs.

**Run,** on real processes, with the lane, a gateway and a group paused, a gateway and the leader killed, and a host wiped. No run had a race report. In those that ended, every receipt was right, and `weft verify` found no mismatch.

| Built with the race detector | Load | Receipts | Replays |
|---|---|---|---|
| All nodes; the lane was killed too | `peak`, 150 tx/s | 9,243 | not read |
| The same | `peak`, 900 tx/s, which is an overload | unchecked: our time limit ended the run | not read |
| The lane | `peak`, 1,200 tx/s | 42,472 | 14 |
| The lane | `swaps`, 2,200 tx/s, an overload | 77,407, after 13,106 refusals with "try again later" | 0 |

So those networks hardly replayed. Replays met the detector mostly in `TestRealCoresGiveTheReceiptsOfOneCore`, some thousands of times. The two differential fuzzers of the compiled EVM ran for only 3,300 inputs, on a very busy machine.
`TestASettlementMayRaceTheHostsAnswer` is new.

**Only read:** `gather` and `run`, the walks without the lock, the admission's inputs, the new shortcuts and the zeroes beyond a frame's memory, and what makers do with an attempt's memory.
The lane makes new inputs when it predicts a sent attempt again. That matters, since an early run may share the attempt's `Inputs`.

**The changed tests.**
- `TestHostsAreAskedIfAWriterIsNeverSettled` follows a rule that was changed on purpose. But 250 ms was more than that rule needs, so it now allows two blocks and some round trips, 212 ms.
- `TestReceiptsOfRacingChainsAreThoseOfTheLog` checks receipts as before. Its new condition also counted the test's setup, and now counts only the race. `TestAWrongPredictedInputNeverReachesAReceipt` still demands repeated runs.
- Seed 3608 had a time-out without a fault, which we reproduced. The simulated leader skipped `TellInputs` for a quarter of its records, and so forgot who was alive. A real leader never skips it, so the simulation was at fault.
  But that check sees less than it did: a live node's settlement may now be 500 ms late unnoticed.

**Mended:** a wrong replay ended all replays without a sign outside the simulation. `weft_lane_replays_wrong_total` now counts it.
