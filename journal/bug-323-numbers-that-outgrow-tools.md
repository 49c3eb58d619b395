# Bug 323: a void's nonce was its position

## How it showed

A block shows a system transaction in the place of each void attempt. Its nonce was the position, which made its hash unique. Ponder stores nonces in a signed 32-bit column,
and rejects a block that has a larger one. A reviewer found that its validator takes position 2,147,483,647 and rejects the next. At 25,000 tx/s that is after a day, and Ponder then stops for good.

## The fix

Under rules 2 the nonce is 0, and the input is `void` followed by the position in eight bytes. A nonce of the position modulo 2³¹ would have needed the position in the input all the same.
0 is also what `eth_getTransactionCount` says of the system's address.

A void keeps the hash that its own entry's rules give it. One that was ordered before the switch may be settled after it, so a relay goes by the position and not by the settlement's batch
(`TestAVoidIsFoundByTheHashThatItsOwnRulesGiveIt`). Blocks of rules 1 never change, so a network that passed position 2³¹ before its upgrade keeps such nonces in its old blocks.

## Every other number

Ten years at 100,000 tx/s and ten blocks a second make 3.2 × 10¹³ positions (45 bits) and 3.2 × 10⁹ blocks (32 bits). The limits of Ponder are from the source of 0.18.9. Our own are from a search for every narrow integer, shift and fixed width.

| Number | Limit | Reached | What was done |
|---|---|---|---|
| The opening transaction's nonce, which was the block's number | 2³¹−1 in Ponder | After 6.8 years | It is 0, and the number is in the input |
| `logIndex` | 16 bits in Envio, 31 in Ponder | In any block with two transactions that log | [Bug 322](bug-322-log-indices.md) |
| The lane's count of batches, which marks its cells | 32 bits | After five days, at 10,000 batches a second. An old mark could then name a member that the batch does not have | It has 64 bits. This was found by reading, and has no test |
| A block's number | 63 bits in Ponder. A tool that keeps it in a signed 32-bit column fails | After 6.8 years | Stated. Only slower blocks would help |
| A user's nonce | 2³¹−1 in Ponder | One sender at 7 tx/s reaches it in ten years, and at 25,000 in a day | Stated. The user signs it, and can change to another account |
| A position | 53 bits as a number in JavaScript; 62 in updates | No | It needs a 64-bit column |
| `transactionIndex` | 2³¹−1 in Ponder; 32 bits here | No: it starts again in each block | |
| `cumulativeGasUsed`, `gasUsed` | | No: neither is a sum | |
| A header's `gasLimit` | | It is always 2⁴⁰ | |
| A team's total of gas | 63 bits | After 29 years, if one team sends everything at 100,000 gas each | Stated |
| A block's number in a segment's name | 12 digits | No | |
| The epochs of the pool's jobs, and the generations of the lane's table | 32 bits | They are compared only for equality, with a value from moments before | |

## Review

The code was read, and its tests fail with the old nonce. `weft verify` passed on real processes with 56 voids, also from history and after a recovery. The table was not checked again.
