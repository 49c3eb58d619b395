# Bug 573: a replacement that could not run had the old transaction refused

**Fixed.** A dearer rival that lacked its value, or was past its deadline, had the old transaction refused as "replaced", and was then refused itself. Neither ran, though both were told the truth. go-ethereum checks a transaction before it lets it replace another.

## Causes
- **Funds** were looked at only when a transaction's turn had come, and a price was judged as soon as its signature had been checked.
- **The deadline** was looked at, but against the last block that the gateway had heard of. We first took that case for a false report, since the code had the check. The test showed it with a deadline of the present block.

## Fix
A transaction has a rival refused only if it would meet its deadline in the block that a submission would now reach, and a host has shown that its sender has its value at the log's end. That costs one fetch, and only for a transaction that has both a value and a rival.
The same holds for a first transaction that would make a later one "underpriced".

Until then both stay, and the dearer goes first. So one that an earlier nonce funds still wins at its own gateway, and one that is refused leaves the nonce to the other.
The order is by fee cap, tip and arrival. The rule of 10% can't give it: prices of 100, 105 and 110, in that order, beat each other in a circle, and all three would wait.

| Option | Why not |
|---|---|
| Never refuse the old one until the new one is saved | Its client hears nothing while a group is down, and a stale order runs when its replacement expires |
| Wait for the refusal's dry run | That needs all earlier nonces to have ended, and most replacements are behind a gap |
| A gateway checks funds before it tells the others a price | Every payment that waits for 50 ms would cost a fetch. So the price comes with the value, and only a gateway that has a rival checks |

## What stays
- If the balance can't be fetched, as while the sender's group is down, a replacement with a value has nothing refused. Between gateways the old one may then win. One of them runs.
- A replacement that was valid can still expire, or lose its funds to an earlier nonce. Then neither runs, as on go-ethereum, and the old bytes may be sent again.

## Units
`timestampMax` in milliseconds was refused, but in microseconds or nanoseconds it was taken for seconds, and the order never expired. All from the year 2286 up to the largest signed integer, which clients use for "never", is now refused.

## Tests
`TestOnlyARivalThatCanRunHasAnotherRefused` and `TestConditionsAreEnforcedOrRefused`.
On `weft dev`, with one gateway, the old transaction ran beside each of 8 replacements without funds and of 8 late ones. Each of 8 valid ones replaced it.
