# EIP-7702

A team that tried Weft with today's wallets got "transaction type not supported: type 4". Such a transaction carries authorizations. Each is signed by an *authority*, and names a delegate and a nonce.
If the nonce is the authority's next, and the authority is no contract, its nonce goes up by one and its code becomes a pointer to the delegate. Otherwise that authorization is skipped. Authorizations stand even if the call reverts.

| What Weft assumed | Who relied on it |
|---|---|
| Code, once set, never changes | Gateways keep its witness for ever, so calling a contract needs no word from its group |
| A signer has no code | A run never read its sender's code, so the sender's group could be down (P5) |
| Only an account's own transactions change its nonce | The sequencers count nonces without executing anything. P4 rests on this, and so does "saved means that it will run" |

The aim was go-ethereum's results in the order of the log, with no more claims, witnesses or bytes for an ordinary transaction.

## Code: a pointer is a value

A `Code` key holds zero, a hash, or the 23 bytes of a pointer, padded with zeros. Code whose hash looks like that takes 2⁹⁶ tries to find. The rule becomes: *a hash* never changes.
A pointer has ordinary witnesses and writers, as zero always had, and no row in any table of code. Every place that took "not zero" for "a hash" now asks `entry.IsCodeHash`:

| Place | What it would have done with a pointer |
|---|---|
| The fetcher of gateways and lanes; `dryrun`'s memory | Kept it for ever: a wrong answer after the next delegation |
| The sequencers' check that the log has all code; the lane's scout; a host's read-ahead; a move's pages; traces from history | Waited for code that does not exist |
| A settlement's inputs | Left them all out |
| The quota's rule against deploying, and `LogRoom` | Failed every delegation of a client without a key |
| The bar on contracts' addresses, in the sequencers and in a backup's ledger | Kept the account from ever sending |

## Nonces: the sequencers decide, anew for each attempt

An attempt carries its `Delegations`: each authorization's authority and nonce, and whether its prediction took it to be valid. The sequencers turn it down, with the truth, unless that is right at its position.
Hosts apply the list, and recover no signature.

| Design | Verdict |
|---|---|
| Decide in execution | A saved transaction's nonce could turn out to be used |
| Give authorizations an entry of their own, which can't be void | An account's own authorization would take its nonce before the transaction that carries it has run. Traces and nonces would differ from go-ethereum's |
| The first design on this page: decide at the first attempt, hold the nonce across voids, and chain the authority's later attempts to the entry | Worked through, and wrong in two ways. An authorization with a future nonce can have become valid by the retry, where go-ethereum would apply it. And if that is mended by deciding again, a retry can wait for a nonce that its own sender's next transaction holds |
| **Decide at every attempt. Hold only until the verdict, and chain nothing** | Built. A void attempt just lets go. The holds follow from the pending attempts, so snapshots and recoveries need nothing for them |

So there are two waits, each of about a round trip: for the authority's unsettled attempts, if they may use the authorization's nonce; and the authority's, for the attempt that holds it.
An authority that never rests can't starve a sponsor, since it uses up the nonce, and the authorization is then simply invalid.

A retry may have to wait for a saved transaction that is void and has the very nonce. Such waits can't form a cycle: the last transaction of the cycle to be saved would have met the same wait before it was saved.
That proof needs new transactions to wait for a wider range of nonces than saved ones do. With the wide range for both, two saved transactions can wait for each other, and a test has that case.

## The sender's own code

The first design read the sender's code whenever something looked at it. Then every `safeMint` and every refund would gain a witness, and would touch the sender's group.
Instead the sequencers remember who has ever delegated, in the high bits of the nonce that they look up anyway. An attempt must state that fact too. Gateways learn it with the nonce, from updates and from probes, so a delegated sender is not turned down each time.

An ordinary attempt's `Delegations` is empty, and takes no byte in a record or a batch. Messages in MessagePack, such as an offer, have one byte more.

## A delegated account that creates a contract

`CREATE` and `CREATE2` raise the creator's nonce, inside anybody's transaction, depending on state.

| Option | Cost |
|---|---|
| **A. Neither raises a delegated account's nonce. `CREATE2` works, and `CREATE` fails** as a collision does, using the gas that it was given | Built. It is the one difference from Ethereum that a wallet can meet |
| A′. `CREATE` takes its address from a counter of its own | It works, but at another address than on Ethereum. Funds that were sent ahead would be stranded without any error |
| B. Such an entry claims the nonce, and the account sends nothing until the settlement brings its new nonce | Exact, but a settlement would decide something |
| C. Count nonces in the state | Every transaction touches its sender's group, and a saved one can become invalid |

Three corners remain. Code in the genesis of an earlier release's cluster file is a contract's, even if it looks like a pointer ([bug 556](bug-556-two-readers-of-a-genesis.md)). The system's address, whose key is public, can't delegate. Nor can an account whose genesis nonce is 2⁴⁷ or more.

## Cost

On three shared cores of a busy machine:

| Authorizations | Recovering their signers, once | A run | From the send to its answer |
|---|---|---|---|
| 1 | 76 µs | 2 µs | 4 ms |
| 600 | 44 ms | 0.6 ms | 90 ms |

Saturated `hot-pool` on those cores carried 6,568, 5,107 and 6,616 tx/s just before this change, and 5,087, 7,975 and 6,198 just after, alternating. That is too noisy to show a cost of a few percent.

Compiled traces used to leave a whole transaction to the interpreter once it met a pointer. So every swap from a wallet's batch would have slowed a hot pool.
They now follow the pointer. A Uniswap V3 swap through a delegate took 464, 456 and 470 µs, and takes 33, 32 and 36, in alternating runs on one core.

## What failed

- **Pointers in a settlement's outputs,** so that updates would tell them. In the simulation an update is sometimes wrong by one byte. A pointer then looked like a hash, and a gateway waited for its code for ever. Updates tell no code, as before, and the host is asked.
- **Recovering the signers with the sender's signature.** A check is charged at most 150 µs unless a run's gas explains more, and is in the fast class. So a transaction with a used nonce would have taken 44 ms of a core almost for nothing. The recovery now belongs to the first run, and more than 60 authorizations go to the slow class before it.
- **Letting a finisher's entry leave out the list,** since its message has it. Its settlement then differed from the hosts' in almost every seed.

## How it is checked

- 1,342 of Ethereum's state tests run as an account that has delegated to the test's recipient, and 300 random lists of authorizations, through a pool, the rules and hosts, against go-ethereum. The EIP's own state tests were not at hand.
- The oracle and `weft verify` give go-ethereum the signed authorizations, and take nothing from the sequencers' list.
- The simulation races authorizations against their authorities' own transactions, under all its faults and moves. 150 seeds passed, and every eleventh ordinary seed has such wallets.
- viem, `cast send --auth` and a forge script get the same results as on anvil. anvil refunds gas for an empty authority that has merely been read, and go-ethereum does not, so those scenarios fund the authority.
- On real processes, wallets race their sponsors through two gateways while the leader is killed, and a delegation outlives a move, pruning and a recovery.

Tests that pinned the old rule: `TestCheckRefuses`, `TestAFilledTransactionCanBeSignedAndSent` and the rovers of `lab/promises` demanded that type 4 is refused. They now demand that of one without authorizations.

## Review

The check of the promises sends authorizations only with `-delegators`, which adds wallets that race their sponsors for a nonce, on hot contracts, with early, stale and repeated authorizations. Then every gateway is asked for their code and nonces.
go-ethereum replays the signed authorizations. In `churn`, `shuttle`, `disks`, `history` and `lanes`, on three shared cores, no answer was wrong.

**`lanes` broke L3 once.** Eight of those wallets' sends waited for 3.2 to 3.9 s, in a backlog after the lane had been cut off. Four traces were late too, while other tests used the same cores.
The likely cause of the eight is that the lane distrusts a client whose attempts are turned down, and then runs them one by one. Every stale authorization was turned down once, since the first run took it to be valid.
A gateway now expects an authorization to be stale if it has heard that the nonce is used. The next run passed, with 2.2 s at most. But it had its cores to itself, so that does not show what the change gains.
Early authorizations and real races are still turned down. So a sponsor's users can slow that sponsor, and a wallet whose own transaction waits holds up its sponsor's later nonces.

Only read: the holds and the argument against cycles, every use of a `Code` key, the short path, which no attempt with `Delegations` takes, and the finisher's replays.
An invalid authorization can't get its authority barred as a contract, since an attempt's claims come from one run with the attempt's own list.
A team that sponsors a contract pays for all the authorizations of a call, even if the contract reverts. They cost gas like anything else, so its quota bounds that.

## What it cost the main job
`836ae768` against `f4b653d0`, which added delegations, in three alternating runs of saturated `hot-pool` on a quiet machine with 32 cores: 23,487, 29,441 and 28,885 tx/s before, and 29,027, 29,944 and 31,166 after. No loss shows.
