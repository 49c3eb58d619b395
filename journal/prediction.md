# Predicting claims

A gateway has to learn which keys a transaction will touch without holding any state.

## Guess, fetch, run again

Fetching each key when the EVM asks costs a round trip a key: 15 for a swap. So a run goes ahead on guesses (the last value
seen; for an unseen slot, what the same call last found in that contract), all keys are fetched at once, and the run is
repeated until no guess was wrong. That is usually one round trip and two runs.

Running the dry run at a host was built too, and is measured in [trade-offs.md](trade-offs.md).

## The first bottleneck: torn reads

The baseline made 13% voids at 3,000 tx/s on separate machines, and collapsed above that. We had expected the trap of the
first swap in each second. Logging what each void lacked showed otherwise: the voids were spread evenly over the second, and
had every key, but none as a write. The dry run had *reverted*. Each witness was the newest of its own group, so the pair's
reserves and its token balances were of different positions, and Uniswap's invariant failed.

| Option | Voids |
|---|---|
| newest witness of each key, reused for 8 ms (baseline) | 13% at 3,000 tx/s |
| all keys at one position that moves every few ms, hot keys fetched ahead | 0.05% at 6,000 tx/s |
| + a sender with work in flight reads its other keys later, but hot keys from the snapshot | 1.2% at 18,000 tx/s |
| + if such a mixed view reverts, predict again at one position | 0.05% at 10,000 tx/s, on one machine |

The third row is worse in voids and was still needed. Reading hot keys at a later position means waiting for the pool's
chain. Under load thousands of such reads waited inside the pool's host, and stopped it ([hot-chain.md](hot-chain.md)).

A snapshot is published only whole. Half of a pool's keys is a torn read for every swap at once.

## An exact entry needs no host

If no claim is stamped with a writer, the attempt alone decides the outcome. The gateway then runs `execute` itself and
answers at once, which saves delivery and the question to a host. Heavy entries still wait for hosts, because that wait is
what keeps one sender from outrunning them.

## Leases

A lease is standing, and its lane is stop-and-wait: a batch is predicted in order on the state that the last batch left.
An overlay that would let batches overlap was rejected on paper, since one void poisons it for as long as the pipeline
never drains. A lease for each batch against a standing one is measured in [trade-offs.md](trade-offs.md).

What went wrong:

- **Leases caught the hot pool.** Torn reads voided swaps twice, the reserves were found to steer them, and all swaps went
  through one lane at about 2,000 a second. The lane's own delay then made predictions differ, which it took as proof that it
  was needed. Now need means "touches a key that its own prediction lacked", the queue is sent home when a lease ends, and a
  key that is busy with successful traffic takes four voids to lease.
- **Reverted dry runs slipped past the lease**, because they write nothing. The factory made 2,784 voids in 5,831
  transactions; sending those to the lane too made it 66 in 6,010.
- **Guests spoiled the lane.** Once transactions were attempted where they arrive, a nonce could reach the lane while its predecessor
  was at another gateway. The factory then carried 1,490 of 4,000 tx/s. Sending a guest home before it enters a lane made that all of them (`9f585cf`).

## One sender

Each of a sender's entries needs the verdict of the one before. With transfers in random groups that is a hop for every
transaction: 1,933 tx/s, and a growing queue. Making the sender's home group a participant of a busy sender's entries keeps
that chain in one process: 2,500 tx/s at p99 39 ms. It is dropped while the home group is down.

Guests broke this too, in about one run of five. Two gateways each held every other nonce, and probed in step, each just after the other. So neither
was told of a gap, which was what sent a guest home, and p99 was 898 ms. We first blamed a gateway that did not know its neighbour yet; a log of
every submission showed otherwise. Now a guest goes home as soon as it would skip a nonce.
