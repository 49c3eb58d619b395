# Wallets

**The problem.** A wallet has one URL for all dapps and no API key, so all wallets drew on the quota of `anonymous`, first come, first served.
On `weft init`'s defaults, one client that wrote new slots left another 13 of about 1,490 transfers. After 25 minutes the quota of state was full, and
every new wallet was refused for good. No team could pay for its users. And cleared state was credited to whoever cleared it, so a team whose orders
another team fills rose to its quota and stayed there.

Of the options below, only the chosen ones were built.

## Who may sponsor a contract

A sponsor whose quota runs out stops the contract's wallets, so sponsoring is a power over the contract.

| Option | Why not |
|---|---|
| Any team, first come, first served | A team could stop another's dapp |
| Any team, and the transaction falls back on `anonymous` | That needs no proof. But a popular dapp that ran out would spill its users onto the quota of every other wallet |
| Only the operator | A ticket for every deployment |
| A team that shows a signature by the deployer | The team must find the deployment and sign a message, and the gateway needs old history to check it |
| The team whose key sent the deployment, or else the operator | Chosen. It is one call, and works for factories and CREATE2 |

A sponsorship of what a factory made has since become tentative, and does fall back: [bug 146](bug-146-the-first-deployer-sponsors.md).

The created addresses come from the outcome and not from the prediction, in which a factory may have given out another address.

## A share for each IP address

The rule is that of package `share`: take more only while you hold less than is free. It needs no count of clients, and leaves room for a newcomer.

- **The counts are in the log.** With counts at each gateway, a stranger would get a share at each, and a new one after each restart.
- **Only the large users are kept,** since there is no end to addresses. A table of hashed buckets would punish whoever shared a stranger's bucket.
  Keeping just the largest counts would forget a stranger who adds slowly. A Misra-Gries summary errs only downwards, and by a known amount.
- **Counts of state do not fade with time.** If they did, a patient stranger would take half of what is left again and again.
- **A hole in the first version,** found by reading: an address was credited for all that it cleared. It could fill a sponsored contract, empty it by way of an
  unsponsored one, and spend that credit on the anonymous quota, without end. Now it is credited only as far as the same quota is.
- **The rule alone is not enough for gas.** One transaction may have 16.8M gas, and the default burst is 20M. With an address's whole debt counted against
  the others, a wallet was refused within 1.4 s of such a stranger's start. So it counts for at most 1/32 of the burst.
- **The bucket drains equally for the large debtors.** Draining in proportion would give the most to whoever sends the largest transactions.

| Real meters and accounts, on a simulated clock | Wallets refused | The strangers |
|---|---|---|
| 200 s; wallets use a tenth of 10M gas a second; one stranger with transactions of 100,000 or of 16.8M gas, at one or three gateways | 0 of 4,000 | All together took 1.00 to 1.01 of the quota |
| The same, with four strangers whose transactions have 50,000 to 2M gas | 0 of 4,000 | 458M to 462M each; 1.02 in all |
| 64 MiB of state and no limit on gas; a stranger adds 10 MB a second at three gateways, which restart | 0 of 10,000 | 55% of the quota |
| The same, but its predictions show no state | 0 of 10,000 | 61% |

**On real processes,** with `weft init`'s defaults and two gateways behind a load balancer, a stranger wrote new slots as fast as it might for 26 minutes. It took all the gas
that others left, and reached its share of state in the fourteenth minute. Beside it, 21,000 new wallets sent one transaction each through viem, without retries, and none got an error.
At the end 34 of the 64 MiB were used. That run was made before the hole above was closed, which it did not use.

## Who is credited for cleared state

| Option | Why not |
|---|---|
| Store the payer with each slot, which would be exact | Teams would enter attempts, hosts' disks and the log's rules, and every slot would grow |
| Charge a contract's storage to its deployer | Anybody could fill a token's deployer's quota |
| Let accounts fade with time | The quota would no longer bound the disks |
| Count what each team has paid for in each contract | Chosen. An outcome lists its growth by contract, which costs nothing for a transaction that adds and clears nothing |

A team's own count comes first. In proportion alone, a team that only fills and clears its own slots in a shared contract would take on the others' state.

## What it costs

Benchmarks on a busy machine, two runs of each.

| | Before | After |
|---|---|---|
| A gateway admits and charges a transaction that adds a slot, with a key | 0.40 µs | 0.45 and 0.48 µs |
| The same from 10,000 IP addresses without a key | 0.40 µs | 1.03 and 1.07 µs |
| The leader's work for one gateway's exchange, with 9,000 teams all active | 1.4 ms | 2.7 and 2.8 ms, with each team adding state |
