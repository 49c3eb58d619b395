# Predictions behind a backlog

## The problem

On separate machines, `peak` at 65,000 tx/s carried under 45,000, and then collapsed. We had blamed [`entry-point`](short-path.md#not-done), but its own p99 was 0.3 s in that run.
The lane used only 41% of its workers' runs, where an earlier build had used 94%.

A swap that waits past the end of a second leaves the short path, since its gateway's run read the time. So a backlog has many swaps predicted. Two things made those dear:

- **A loose key stayed predicted for ever.** A run that had read a predicted value showed its own writes in the map. So after one shown write of a pool, every later swap showed its write too. Strands ignore loose keys, so workers kept cancelling each other.
  Such a run now hides its writes. Its inputs must still stand until it is sent, so no claim shows a later block's mix. In a scripted test of 2,000 swaps, workers threw away 5,722 runs before, and 36 after.
- **The pool stopped being loose.** Swaps of an earlier second earned it no credit, but their voids were charged. Most reruns that we counted were then of swaps that had been sent. Those swaps now earn credit.

## Measured

`lab/lanestage` ran 150,000 transactions of `peak` with `-short`, on eight cores of a quiet EPYC machine. To stand in for a backlog, half of the runs that read the time were dated a second earlier. These are the least and most of three alternating runs. Shares are of offers.

| | tx/s | The busiest loop, µs | Thrown away | Reruns | Void |
|---|---|---|---|---|---|
| Before | 38,200–50,300 | 13.3–16.8 | 19–33% | 14–20% | 0.26–0.43% |
| Hidden writes alone | 46,600–52,700 | 13.5–15.2 | 9–20% | 14–31% | 0.27–0.37% |
| Credit alone | 47,800–53,300 | 11.8–14.8 | 33–41% | 7–9% | 0.31–0.58% |
| Both | 43,900–55,000 | 11.2–14.7 | 13–17% | 13–19% | 0.46–0.55% |

Without the earlier dates, the stage carried 44,900–54,600 before and 51,100–54,400 after.

So less is thrown away, and a little more is void. **The rates overlap, and we have not shown that this ends the collapse,** which we could not reproduce on five cores.
Nor have we explained that run's slow `nft-drops` and `vaults`, or why 94,000 attempts were turned down as spoiled or for a gap, beside 3,000 that missed their block.
In a cold start of `nft-drops`, about a dozen calls stayed in their gateways' own lanes, and had 64 voids there. The named lane had 286. To send such a call to the named lane after its first void may help.

## What failed: rehearsals

We counted `entry-point`'s stops in one run at 1,500 tx/s with round trips of 10 ms, on five cores of a busy machine. Of 7,417 offers, 83% had failed at their gateways.
The lane guessed wrong 577 times: 189 at code, 142 at values as long as an address, and 246 at smaller values. It made 8,239 reruns, and threw away 51% of its workers' runs.

[rehearsals.patch](patches/rehearsals.patch) has a spare core run a busy sender's next 64 nonces on each other's writes, only to fetch their keys. Its two scripted tests pass.
But `entry-point` carried 1,160 tx/s with it, and 1,125 and 1,208 without, in single runs. We did not find out why, and tried no other workload.
