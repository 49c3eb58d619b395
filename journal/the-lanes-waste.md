# The lane's waste

## The problem

With [the short path and several loops](short-path.md), a full machine had 2.9 to 3.6% of `peak`'s attempts void, where it had had 0.2 to 0.4%. On separate machines the sequencers also turned down 4 to 16% of the lane's attempts.
And under a backlog, a third of `hot-pool`'s offers were predicted, against a seventh without a backlog.

We built a copy that logs every void with the writer of each changed input, and every refusal, move and rerun. That showed several separate causes.

## The causes

Unless it says otherwise, a figure here is of a single run on five cores of a very busy machine. Runs of the same code there differed by half in their voids. *Scripted* figures are from tests on a clock of their own, with none and with all of this page's changes.

| Cause | Change | What we saw |
|---|---|---|
| **Bug 376.** A family's move to another loop waited for 200 ms at most. The old loop is strained, so it still had jobs. The two loops then voided each other's attempts, and retried them, for seconds | The old loop returns the jobs that have no attempt. The new loop waits while attempts there keep ending, and then until it has heard their writes | With the next three rows: `market`'s voids fell from 1.61% to 0.53% |
| Protocols with the same users met on a balance by chance, and were joined and parted again and again | A link needs a share of the calls. A family stays for two seconds | 103 moves became 44 |
| An attempt could leave in its block's last millisecond. Each that came late took a round trip's worth of attempts with it | A margin, from the delays that attempts have lately had | Scripted: 15 turned down became 0 |
| A bot reads many pairs, so no single pair was charged for its misses. Their swaps took the short path unseen | Each contract whose fixed variables have changed is charged | Not measured alone |
| **Bug 377.** A swap that waited past a second's end was predicted, so a backlog fed itself | One prediction that fits speaks for the others: seconds.go | Scripted: 500 predictions became 45 |
| Every call that reverts was predicted. That is a tenth of `hot-pool` | Such calls have shapes too | Scripted: 500 became 125 |
| The 1.4% of swaps that are near their limits put their pool in debt | A call that failed at its gateway costs an eighth as much. A steady shape is not charged for a miss on loose values | On 32 cores, 60% of `peak`'s swaps had been predicted. Afterwards, on five, about 20% were |
| **Bug 378.** After one call that reverted, a busy sender was predicted for as long as it had jobs | That lasts for 1,024 nonces, and only if the wait has helped | `one-sender`: 3.6 runs and 47 µs of the lane became 2.2 and 31 |
| Each job that stepped aside cancelled 2 ms of its worker's runs | A strand has a window, which halves | `dynamic`: 13,700 misled runs became about 1,000. On the stage, `entry-point` threw away half as many, but carried 3,200 for 4,500 |
| A very busy sender's rare call of another family cost its chain two trips through the log | Such a call joins the families | `dynamic`: that sender's p50 fell from 685 to 159 ms, and the others' doubled |
| A variable's writers passed the lane by until they had caused a void | It is made hot at the first rerun | `market` at 4,000 tx/s, voids after the first second, three seeds: 28, 48, 15 became 11, 20, 6 |
| Bots' bursts are 2 to 3% of a market, so they decide its p99. A burst of 256 nonces needed three rounds to open its sender's reach | The first reach is 256, and was 64 | `order-books` with round trips of 12 ms: the makers' p90 fell from about 160 to 89 ms. **Voids in the first second rose from about 55 to 144** |
| On separate machines the lane sent 130 requests a second, of 250 attempts. The short path's pace lost all time between slow steps, and had two cores outside the first loop | A request of 64 leaves at once. The pace catches up, and each loop's has all the cores | Not measured alone |

## Measured

All these changes against the same tree without them, in three alternating runs on a quiet machine with 32 cores. Each sent 160,000 transactions from a cold start, 8,000 at a time, and every receipt was right.
The machine lost more time to its host in each of the later build's runs. The margin could then be 30 ms at most.

| | Before | After |
|---|---|---|
| `peak`, tx/s | 22,801; 24,006; 23,827 | 27,847; 25,701; 25,032 |
| Its voids, % | 1.68; 1.25; 1.97 | **0.76; 0.83; 1.06** |
| Its lane, µs | 160; 139; 150 | 126; 131; 139 |
| `market`, tx/s | 26,321; 23,550; 19,989 | 24,689; 23,436; 19,680 |
| Its voids, % | 1.91; 1.75; 3.45 | **0.39; 0.46; 0.52** |
| Its lane, µs | 143; 158; 177 | 132; 140; 145 |

**So the regression is smaller, but not gone,** and `market`'s rate gained nothing. Before the short path, `peak` had 0.2 to 0.4% voids, and the release's `market` has under 0.1%, both in longer runs.
About 0.2% of `peak` are swaps that were predicted to revert on loose values. Most of the rest are the later nonces of a bot whose call was void, and the first calls of a contract that is not hot yet.

## What stops it next

On 304 cores, `peak` carried 42,000 of 45,000 tx/s, and 53,000 of 80,000, in one run each. At 45,000 it was well for five seconds. Then the lane's attempts took 70 to 110 ms to be ordered, and the gateways' 11.
The lane used under five cores. In one dump, 48 requests were open and a writer was waiting for room in its socket. So its one connection to the leader is probably full. We had guessed that large requests were the cause, but smaller requests did not end it.

That delay passed the margin, so 3,000 to 7,000 attempts a second were turned down and sent again. The margin may now reach 56 ms. **We have not measured that.**

## Several lane nodes, on paper

In a saturated profile, the finisher took 25% of the lane's time, workers 17%, the loops 25%, decoding 11%, and updates 6%. The EVM was about half. No single mend takes 110 µs to the 60 that 100,000 tx/s allows on eight cores.

- **Whole lanes on two nodes** would halve that. But their finishers share users' balances, and would wait for each other through the log. [The model](dividing-the-lane.md#several-lane-nodes) collapses at 100,000 tx/s with flights of 20 ms, and real flights are that long.
- **Predicting loops on a second node, with one finisher,** have no such waits. That moves about 45% of the work, and adds perhaps 8% for attempts and events on the wire. The first node would take about 70 µs, for a ceiling near 90,000 tx/s.
  It needs a new protocol, and shared accounts and moves. We advise this way, and have not built it.

## What failed, and wrong guesses

- **We first meant to delete the loops.** With one loop, `market` had 0.53% voids where it had had 1.18%. But one loop was 65% busy at 25,000 tx/s, and the fault was in the moves alone.
- **Shapes for calls that revert at first made things worse.** Their misses charged the pool, and a tenth of the swaps were predicted at a moderate rate.
- **A sender that waited for its own writes after every revert** was twice as slow as a sender that was always predicted.
- **A sender's next call could wait for a revert that rests on loose values,** since its void dooms that call and whatever is built on it. [That patch](patches/wait-for-doubtful-reverts.patch) gave 0.34% voids for 0.35%, in one run each.
- **Sending attempts out of the chain's order** would spare them each other's waits. But those are 2 ms on average, and who gets past would tell of the next block's mix.
- **A cold start still cascades.** Each code that the log lacks has all later nonces of a busy sender turned down: 2,300 for 15 codes in `dynamic`.
- On a machine with far too few cores, the lane's name went back and forth between the lane node and a gateway. We did not see that on the quiet machine, and left it.

## Tests that changed

- `TestCallsThatBeginToMeetComeTogetherOnceTheOldLoopIsDoneWithThem` had a move end after 200 ms in any case. It now pins the new rule, which still ends.
- `TestAHandOverDoesNotPutOffARefusal` needs a gap beyond a sender's first reach. That gap is now 400 nonces, and was 100. Its limits are the same.

## Review

No run gave a wrong answer or left a transaction unfinished. No faults were injected. `hasMoved`, the authorities, the counters and the borrowed pointers were only read.

- **Open: `nft-drops` has a far longer tail than in the release, with round trips of 20 ms.** At 400 tx/s from a cold start, with seed 7 on a shared machine, three runs of 4 or 8 s had a p99 of 0.8, 3.0 and 6.9 s, and 3.7, 8.3 and 178% voids.
  Two runs from before this page's changes had 1.3 and 2.1 s, and 41 and 51%. One run of the release had 0.26 s and 0.25%. The cause is not known.
- **The margin.** Scripted calls that read the block's number ended within 91 ms when the way to the leader grew by 30 ms, and within 417 ms when it grew by 60. With the old cap of 30 ms, those were 78 and 512 ms.
- **One prediction can't speak for calls whose keys follow the time differently for each user.** Of 500 scripted calls that write slot `(caller + time) / 2` and waited past their second, 256 were void. Without seconds.go none were. The longest wait was about 315 ms either way.
