# Sponsoring one user

**The problem.** Sponsorship went by a transaction's `to`. In a trial with real clients, a team could not pay for its user's approval on another team's token, nor for a wallet with EIP-7702, which sends to itself.
And it paid for strangers: one empty account charged it 1,378 reverting calls in 3 s.

**The answer** is a voucher, `weft_sponsorSender(address, gas, until)`, and a rule for wallets. See `sequencer/teams/vouchers.go` and `gateway/quota/volunteers.go`.

## Anybody can name any sender

A contract has one sponsor, who must have deployed it, because a sponsor without quota stops the contract's users. Nothing shows whose user a sender is.

| Option | |
|---|---|
| One sponsor for each sender, first come | Not built. A rival could take a team's users, and stop them |
| The sender signs its consent | Not built. A browser wallet would show a second prompt, and a back end could not sponsor a user who is away |
| **Any number of vouchers, none of which can refuse** | Chosen. What a volunteer does not admit at once goes to the next, and then to the usual payer |

Two less plain ways to harm a sender had to be closed too. A payer that may not deploy fails a saved transaction that turns out to, so such a volunteer is passed over if that would take a right away.
And the pool paces a sender's nonces by its payer's quota, so it goes by the usual payer's, unless that is 0.

The price: when a team's users have more under way than its stake allows, the rest falls to the anonymous quota instead of waiting.

## Not among the team's settings

The first plan was a list in `protocol.Team`, beside the sponsored contracts. But each change puts a team's whole settings in the batch, and sends them to every gateway: about 400 KB for each new user of a team with 10,000.
So vouchers are a list of their own, each with the version of its last change or charge. One that has ended is kept for ten seconds. A gateway that has missed one which is forgotten gets the whole list.

So batches don't have them, and a recovery has only those of the newest export of the teams, with their use as of then. `gas` and `until` bound what a revived voucher can cost.

A submission does not say that a voucher admitted it. The sequencers count every transaction without a key that the team pays for, which needs no change of any stored format.

## Which wallets

| A transaction to its own sender is covered if | |
|---|---|
| it touches a sponsored contract | Needs no change in the EVM. But any stranger could read that contract's size, and then do anything at the team's cost, and `--gas 0` for `anonymous` would stop nobody |
| its delegate's code is sponsored | No team deploys the code that common wallets use |
| it changes only sponsored contracts | Sound, but fails a router that moves another team's token, which a plain wallet's call may do |
| **every account that the wallet itself calls has that sponsor** | Chosen. Each call could have been a sponsored transaction |

The last needs the wallet's direct callees. The interpreter's `Transfer` hook and the compiled `CALL` note them, only in a transaction to its sender. No outcome depends on that list.
It is a prediction: a wallet that behaves otherwise once it is saved is bounded by the stakes, like any other contract that does.

## Costs

`BenchmarkVouchers`, one run on a shared machine:

| On the leader's loop | 1 voucher | 100,000 |
|---|---|---|
| A charge of a sender without one | 30 ns | 39 ns |
| A change, and one gateway's reading of it | 0.1 µs | 170 µs |
| A new gateway's first reading | 0.05 µs | 9.5 ms by appending, so it is now one copy |

What everybody pays, in three alternating runs on that machine, before and after:

| | Before | After |
|---|---|---|
| A run of `hot-pool` (`BenchmarkEntries`), µs | 6.30; 7.96; 6.17 | 7.18; 8.02; 6.39 |
| An admission with a key (`BenchmarkAdmit`), ns | 694; 792; 726 | 754; 823; 774 |
| One without, ns | 1,309; 1,380; 1,163 | 1,223; 1,300; 1,314 |

The runs differ by less than their spread, but each pair is slower, by 1% to 14%. The only new work there is one call through an interface for each `CALL`. Whole networks were not compared.

The first test of the wallet's callees passed without the compiled `CALL`'s part, because a trace's first runs give the interpreter's result. It now runs each case twenty times.

A gateway reads twice a second, and the leader scans the list only if some voucher has changed. The scenario `vouchers` finds each one's use equal to its receipts' gas, with the leader and every gateway killed.
