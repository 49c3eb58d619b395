# Predicting on an overlay

## The problem

On Uniswap V3, an order book or an NFT drop, 37 machines missed 100 ms at 200 tx/s. On those contracts state decides which keys a
transaction uses: the next tick, the best order, the next token's number. A prediction made on the hosts' state is out of date by the time it is
ordered, so its attempt is void. The first core answered with a lane for such transactions, and around it a gate, lobbies, turns, crowds, a home
for each sender and spacing in the sequencer. Each had been added for one bottleneck, and the lane waited a round trip for every key that it lacked.

## What we built

There is one path. Every gateway predicts on an overlay: the last known values, and on top of them the writes of its own unfinished attempts.
[Leases](leases.md) bring the users of a busy key to one gateway, so that its overlay is the whole truth about that key.
[The architecture](../docs/architecture.md) says how it works. These were the choices.

**Where do predicted inputs travel?** A host that waits for an entry's real inputs runs a chain no faster than its groups can pass results along.

| Option | Why, or why not |
|---|---|
| In the log, as witnesses | The quickest. But a gateway's bug would become a wrong answer, and a witness would no longer be a host's word |
| Not at all: hosts compute the chain | What the first core did. It needs one group to lead the whole chain, and runs it on one core |
| **With the gateway's question to a host** | The host runs the entry at once on those inputs. The answer is final when a host has computed each of them, in the final outcome of the entry that the sequencer named as its writer. So a chain runs on many cores, and no receipt rests on a prediction |

We judged the first two on paper. A planted bug confirms the rule: wrong predictions alone break no promise, and without the check in `confirm.go` they break P2.

**What if another gateway has written a key meanwhile?** The sequencer could turn the attempt down, as in optimistic concurrency control. Then everything predicted on top
of it is lost too, and with a share *p* of such attempts a chain advances only 1/*p* transactions a round trip. So the attempt is ordered anyway, and the gateway
*repairs*: it runs it again on the real input, and passes on what changed. Usually no key changes, and nothing is void. This too was judged on paper.

**Who waits for the block?** A transaction whose keys depend on the block's number is predicted for a block, and the sequencer turns it down in any other.
We planned to have the leader hold early ones. Holding them at the gateway needs no new state in the leader, and survives a change of leader.

**Who goes next?** Runs that would spoil each other queue for all their keys at once, in one order, as in Calvin. Jobs with no key in common use different cores.
A job runs once without locks to find its keys, and again under them if it must. That is the cause of the 2.3 to 2.8 runs a transaction in the results.

**How does every saved transaction end?** After eight voids the sequencer takes only an attempt whose witnesses are all current, which can't be void. The gateway leases its keys to make one.

## Unknown keys

A run never waits. A key that the gateway lacks gets a guess, and all such keys are fetched together afterwards. The guess is the key's own last value, or else
what the last unknown key held at the same point of the same function: a new token's owner is always zero. Each such point keeps its odds.
With good odds a job enters the overlay before its witnesses come, so that a busy key does not stand idle for a round trip. If wrong guesses steer, the gateway [loads the contract in pages](reads.md).

Two things that we got wrong:

- **The head of a bot's chain waited for a fetch.** With a thousand nonces a second from one sender, each such wait was added to all the rest.
  Now a job that waits for its nonce uses the time to find its keys, and one whose turn has come queues while it fetches.
  `order-books` at 10,000 tx/s had recovered from a cold start after six seconds; now it took three.
- **A run that a guess had cut short took its locks again and again,** since it never learned the rest of its keys.

## What it holds

[The results](second-core-last-results.md) have the figures. `uniswap-v3` went from under 200 tx/s to 7,500, which is 91% of go-ethereum's rate on one core.

What is still slow, and why:

- **A cold start with bots.** The first 300 ms are slow, since no code is compiled and leases are still gathering. A void then takes a bot's later nonces with it, and the
  backlog drains only as fast as the spare capacity allows. `order-books` needs one to three seconds, and `one-market` five.
- **A contract that checks a nonce of its own,** such as a Safe or an ERC-4337 account. The first run fails on the old nonce, so it finds no keys and warms no signature.
  The real run is then wholly on the critical path: `entry-point` carries 2,470 tx/s, against 4,300 for go-ethereum.
- **Each new NFT drop is a cold start of its own,** and now and then one costs most of a second. We did not find which step loses that time.
- **Contracts on which the first core was best.** See [keys that steer nobody](loose-keys.md).

## Its size

The aim was half of the first core's 91 constants. **We missed it:** `txpool` and `submit` have 110, with about as many lines as before. The first version had fewer, and
then the simulation and two reviews each found ways for one client to starve another. Each cure is a share with two or three constants: see `shares.go`.
One measure of what a client has cost the others, in place of those shares, is the next thing to try.
