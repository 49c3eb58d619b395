# Contracts that hold a structure

## The problem

The first alternating runs of the lane against `3e7bb84` were level or better on six protocols, and far worse on two. `nft-drops` had 24% void attempts and a p99 of 0.9 to 1.9 s, against 0.2% and 0.1 s.
`order-books` had 9% void. All tuning until then had been on `hot-pool` and `market`, where neither showed.

We printed the first void of each cascade, with the inputs that had changed. There were about 40 in 15,000 transactions, and each spoiled the 20 to 100 attempts that had been sent after it.
Nearly all were quiet slots: a give-away went straight to the log, and changed its sender's list of tokens just as the lane predicted a mint for the same owner. That slot then became hot, but the next time it was another's.

## The options

| Which calls go to the lane, besides those on hot keys | `nft-drops`, void | `order-books`, void | `market`, 25,000 tx/s, offers a second |
|---|---|---|---|
| Those on a key that has caused a void | 21 to 27% | 8.5 to 10.8% | 8,400 |
| Those on any contract that had a changed input in a chain's first void | 1.5 to 4.1% | 5.9 to 6.1% | **17,800** |
| Those on a contract that is seen to hold a structure | 2.2% | 2.6% | 9,900 |

The first two columns are runs of 5 to 9 s from a cold start on one machine, in which most voids come before anything has been learned. Only the first row is from the alternating runs.

The second rule needs a void for each contract, and it blames bystanders. A popular token's balance has often changed too when something else is void, and then all its transfers went to the lane.
The third needs no void. The lane compares its run with the gateway's. If it has gone on to another slot of a contract, and only that contract's values had changed on the way, then they led it there.
A token never looks like that. A paid mint doesn't either, since the token's balance has changed too. So a chain's first void also blames a contract if *several* of its slots were written from outside.

## A guess that a gateway had spoiled

With the voids gone, `nft-drops` still stalled for a second now and then. We guessed that cascades were making transactions exact. A count of the reasons for holds showed none of that: 5,061 wrong guesses in 9 s, all that an empty slot was taken.

A slot that was never seen is guessed to hold what the last one did at that point of the code. A gateway's run is behind the log, and finds the next token's slot taken. Its standby lane shares its cache, is ahead, and finds it empty.
And a lane guesses hundreds of times before it learns of a mistake. So one odd value sent hundreds of mints round three times, and then each needed a hold. A lane now has records of its own, and a value that has often been right
survives up to eight others. Wrong guesses fell to 14, and p99 from 755 to 56 ms.
