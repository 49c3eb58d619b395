# Two workloads that were held back

A gateway that is built while its author watches eight workloads may come to suit those eight. So `balancer-v2` and `seaport` were
written by somebody who had not read the gateway's core, and were kept from its author until that was finished. Their shares of
traffic were fixed before they first ran on Weft, and until then they ran there only at 200 tx/s, to see that every answer is checked.
[The workloads' page](../docs/workloads.md) says what they send. All times here are from a shared machine with a load average of 50 to 100.

## Which two

They had to be unlike each other and unlike the first eight, and npm had to have their compiled code. We looked at two packages, and both had it.

- **Balancer V2** keeps every pool's balances and tokens in one contract, and its prices need logarithms and powers.
  `@balancer-labs/v2-deployments` has the code that was deployed on Ethereum.
- **Seaport** has signed orders that the chain first hears of when they are filled, native value, and transient storage.
  `@opensea/seaport-js` has version 1.6 from the authors' source, but compiled with that package's settings, so its gas is not quite Ethereum's.
  The package's `LocalConduit` differs from the conduit that its controller creates, in the metadata at its end, and so gives another address. The right one is only in the compiler's output.

## Selling items blind

The load is drawn before any of it runs, so who won a race for an item is never known.

| Where the items come from | Against it |
|---|---|
| Mint each in the setup | Ten minutes at 5,000 tx/s sell three million |
| Let buyers list what they bought | A listing would rely on another sender's transaction, and one lost race would spoil all later sales of that item |
| **Batches, as in ERC-2309: a first holder has more than a run can sell** | Only 128 first holders in a collection. An item's first sale finds its owner by a binary search |

A buyer who had no rival may sell the item into a bid, since that is the same sender's later transaction. `incrementCounter` takes its
value from `BLOCKHASH`, so only users who sign no orders call it.

## What we got wrong

Auctions were at first priced in the collection's currency. The load can't know the time at which it will run, so a price falls from
1970 to 2106, and in dollars or small amounts of native value it moved once in minutes. The test of the workload's traits found that only 0.5% of the
transactions paid a fallen price. With 18 decimals it is 5.3%.

## Whether they last

Over 400,000 transactions on the oracle, taken 50,000 at a time, `balancer-v2` had 3.1 to 3.3% reverts and `seaport` 2.6 to 2.9%, with no trend.
Gas was as steady, and no transaction used more than two thirds of its limit.

## Whether R is too low

We ran 20,000 transactions of five workloads twice each, through bench's measurement and through a loop written apart from it: one
`StateDB` and `core.ApplyMessage`. In tx/s:

| | R | The separate loop |
|---|---|---|
| `uniswap-v3` | 7,960; 6,950 | 6,880; 6,960 |
| `order-books` | 11,860; 12,980 | 11,460; 14,630 |
| `exchange-safes` | 11,410; 13,350 | 13,520; 11,940 |
| `balancer-v2` | 5,670; 8,650 | 6,760; 7,730 |
| `seaport` | 6,500; 6,980 | 6,860; 4,890 |

They agree within the noise. But counting a thread's CPU time does not remove the effect of a busy machine: the same transactions gave 5,670 and 8,650.
Take R on a quiet one.
