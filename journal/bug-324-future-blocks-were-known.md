# Bug 324: anybody could compute a future block's hash

## How it showed
A header held only its parent's hash, its number and its time, and blocks go by the clock. A reviewer computed a block's hash 30 s ahead. `PREVRANDAO` was 0.
So a draw that commits to a later block, the usual way to get a random number without an oracle, was decided before anybody entered it.

## What a fix must keep
1. A header is fixed when its block begins, since a receipt names its hash.
2. An entry runs from the log alone, so its ancestry must answer `BLOCKHASH` for 256 blocks. Every entry carries that ancestry.
3. Gateways and the lane predict a run before its block has begun. If they can't know the block's values, every transaction whose keys follow those values is void again and again.

## Options
| Way | Why or why not |
|---|---|
| The leader draws a value for each block | Against 3. An ancestry would also need all 257 values: 8 KiB on each entry |
| The hash covers the parent's transactions | Against 2 and 3 alike. On a quiet network the only sender would know it |
| An HMAC of the block's number under a secret | It meets 3. But hosts don't have the secret, so an ancestry needs 257 values again |
| One reverse hash chain for the network's life | It must be computed from its end. Ten years are 3·10⁹ hashes |
| **A reverse hash chain for each epoch** | Chosen. One value gives all the earlier values of its epoch, so an ancestry needs one or two |

Only the last was built.

## The design
A block's *mix* is its `mixHash`. The last block of each epoch of 4,096 has `keccak(seed, epoch)`, and every other has the hash of the next block's mix. To foresee a mix
within an epoch takes a preimage. The first block of an epoch has nothing to do with the last of the epoch before. The last reveals a hash of the seed, and not the seed.

- **An ancestry knows nothing of epochs or seeds.** `Next` extends the last chain if the new mix hashes to the old one, and else begins another chain. So a recovery in the middle of an epoch,
  and a simulation that overrides `prevRandao`, need no case of their own. The blocks that no chain covers are of rules 1, which makes `BLOCKHASH` right across the switch.
- **The chains come last in the encoding,** with a mark that no varint can end in. Version 1's ancestries are valid as they are, and `Mix` and `HasEmitter`, which every run calls, decode nothing.
- **Every leader draws a seed, and puts it in all its records. The rules keep the first.** That costs 34 bytes a record, and spares the leader from knowing whether the log has a seed.
  A snapshot has the seed, and a ledger does not, so a recovery gets a new one by itself.
- **Gateways and lanes get the seed in the reply to `Submit`,** which only they may call. It is in no head, batch or entry. Only `predict.Log` holds it, and the code that answers clients has no way to that.
  So calls, estimates and simulations can't give a value away: a simulated block has a mix of zero, or the client's own.
- `PREVRANDAO` counts as reading the block's number, so such an attempt is placed only in the block that it was predicted for, and the mix makes no void.

## A leak that the design missed
I first took it that a prediction reaches the log only in the block that it was made for. But the lane *frees* a slow run from its block if two runs made the same claims.
Such a run may store its mix, and the next attempt in the chain may claim the slot which that value names. Both were placed at once, perhaps before that block, and `weft_attempts` shows claims.
`TestNoClaimInTheLogHasTheMixOfALaterBlock` found an entry of block 152 with the mix of block 153.

To compare the runs' written values too would end the freeing for every contract that stores its block's number. Instead a freed attempt names its block as `NotBefore`. It can now be early, and still can't be late.
The sequencers check that, and not the lane's clock, since a leader that stalls puts a block off by seconds.

## What can still leak
A transaction is predicted on the true values of the block that it aims at. That is normally the next block. It is seconds ahead for a saved transaction whose keys take many round trips to find.
No output of that run reaches the client, but its effects on the gateway do:

- how long the run takes, and whether it waits for a cold key, a paused group or the lane;
- whether it is refused for a quota or for a deployment, and which group an overload's refusal names;
- the charge against the client's quota while it is under way.

A contract can make those depend on a future value, and so learn a few bits of it for each transaction. That is enough to bias a coin that is tossed by the very next block.
Hosts also see the keys that a prediction asks for, and a key may be a future value.

**It is no fair draw against the operator.** Whoever reads the memory of a sequencer, gateway or lane, or a sequencer's disk, knows every future value, also after that node has been removed, until a recovery.
And the open block's mix is public, so a draw must commit to a later block.

## Cost
An ancestry grows from at most 50 bytes to at most 88, and by 34 more for the 256 blocks after an epoch's end, which is 6% of the time. With epochs of 1,024 that would be 25%.
The times are from `BenchmarkAncestry`, on a machine that was busy with other work, so they are rough. Throughput was not measured.

| Step | How often | Time |
|---|---|---|
| `Mix` | Each run | 5 ns |
| `Hash` of a recent block | Each receipt | 9 ns |
| `Next` | Each block | 11 µs |
| An epoch's hash chain | Every 7 minutes, at sequencers, gateways and lanes | 3 to 4 ms |

`Next` first made 264 allocations where rules 1 made 4, because hashing a slice of an argument put it on the heap even when the cache had the answer. It now makes 6.

## Tests
`TestNoAnswerForetellsABlock` asks for 30 later blocks from one old block, in every way, and looks for their true values in the answers. `TestPrevrandaoIsTheServedMix` demands one attempt of a transaction
whose slot is its mix. `entry` tests a chain through the switch, recoveries and an epoch's end against plain headers, and `order` that the seed outlives leaders and snapshots, stays out of the log, and changes in a recovery.
The first two fail on `470fde3b`. On real processes, 211 blocks had an unbroken hash chain while each of three sequencers was killed in turn, and `BLOCKHASH` of a block of rules 1 was right after an upgrade.

## Review
A second developer tried to learn a future value as an ordinary client, and did: that is bug 343, below.

| Tried on real processes | Result |
|---|---|
| 4,396 blocks of a network that the release began, with kills of two sequencers and both gateways | Each hash was its header's. A hash chain began only at the switch and at block 4,096 |
| 2,032 transactions that log `PREVRANDAO` and `BLOCKHASH` of 1 and 256 blocks back, also across a recovery | All as in the headers, and `weft verify` agreed |
| A backup and a recovery | A new hash chain began at the first new block |
| A search of 334 files for the seed's bytes: nodes' folders, logs, history and a backup | Only the sequencers' Raft logs and snapshots had them. Compressed files were not unpacked |

These were only read. A refusal quotes no address, slot or amount of a run, but for the number of a group that it waits for. An attempt that is turned down is shown nowhere. A timeline has only durations.
`weft_quota` shows the predicted gas and bytes of a transaction that is with the lane, which is some 20 bits. Tests fail without the sequencers' check of `NotBefore`, and without the seed in a snapshot.

### Bug 343: a void attempt's claims showed a later block's mix
A gateway guesses an unknown slot by what the same place in the same code found last time, whichever transaction ran it. And a run that had guessed wrong was submitted if it had got no further than the run before.

So one heavy transaction looks up each byte of its mix in a table. Being slow, it is predicted some blocks ahead, and it teaches the guesses. A second transaction reads 32 empty slots at the same places, gets those guesses,
and reads the slot that they spell. It is sent just before a block's end and takes another path in the next block, so its second run gets no further. Its attempt is void, and `weft_attempts` shows the slot.

Without an API key, 9 of 28 such probes gave 26 to 31 of the 32 bytes of a mix. Three of those were of a block one or two after the attempt's own. The hash chain tells a right value from a wrong one, so a few wrong bytes can be searched for.

| Way | Why or why not |
|---|---|
| Learn no guesses from a run that has read its block | Whether a key is in the cache at all would carry the value just as well. Reasoned |
| Submit no run that has guessed wrong, and go on as after a void | Built. But two long searches of `long_search_test.go` went over their limits, and three others took 1.5 to 2.4 times as long. They are saved transactions. I first blamed the lack of an exact attempt, and then the restart of the search, and neither was the cause |
| **The same, but a saved transaction still makes its attempt, with only the keys up to the wrong guess, as reads** | Chosen. The long searches take exactly as long as before |

`TestNoClaimInTheLogShowsAGuess` fails without the fix in 9 of its 20 cases. With the fix, 28 probes on real processes gave no void attempt, on a busier machine. Neither new case occurred in 10 s each of `market` and `hot-pool` at 400 tx/s.

### What still leaks is more than a coin's toss
The section above says "the very next block", which is too kind. Any transaction with a slow run is predicted twice that time ahead, and after each miss twice as far as its last try took, up to 30 s. The lane's reservation aims further still.
Such a run leaves its keys in the cache. Other transactions can each find out by their delay whether one key is there, so 256 of them can spell a whole mix, and a mix gives all the earlier mixes of its epoch. That was reasoned, and not tried.
To stop it, no run could have a value before its block begins, and a slow transaction whose keys follow that value could then never end. The manual now says that a determined client can do this.

## A removed node knew the seed for good
A tester kept the seed that a gateway was sent, removed that gateway, and restarted the sequencer. The seed still gave a block's mix 5 s early, since the rules kept the log's first seed.

Under rules 3 each block takes the seed of the record that begins it. A leader draws one when it steps up, and again when the revision of its list of nodes changes, as at a removal or a quarantine.
A server looks at its list again before a reply leaves, so a request that was under way does not bring a removed gateway the new seed.

The seed is not announced ahead, since an attempt that has read its block is placed only under the ancestry that it saw. So each change costs such attempts one more prediction, and every entry 34 bytes for 256 blocks.
`TestARemovedGatewaysSeedGivesNoLaterMix` and `TestEachBlockHasTheNewestSeed` fail without the fix.

## Bug 343 stays open
No run may have a mix before its block begins, which needs a new rule for transactions whose keys follow it. That was not tried.
`TestNoGatewayKnowsAMixBeforeItsBlock` is expected to fail. It shows the cause, and not a client's way to the value.
