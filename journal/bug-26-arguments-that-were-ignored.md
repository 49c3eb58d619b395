# Bug 26: calls ignored arguments, gave overridden code a wrong nonce, and mixed two blocks

## How it showed
`debug_traceCall` ignored `txIndex`. Code in place of a precompile, and block overrides such as `feeRecipient`, changed nothing. An account that had sent and was given code
created contracts at nonce 1. On a quiet network a call at `latest` saw one block's number and the next one's time. None gave an error.

## Cause
Fields were left out of the types that decode them, or were checked by only one of their users. A sender's Nonce key says only "has sent". The latest block's point was put together from two blocks.

## Fix
We went through every method's arguments, beside go-ethereum's types for them.

| Now obeyed | Now refused |
|---|---|
| `txIndex` and `timeout` of a trace | block overrides but `number` and `time`, in every method, with `difficulty` and `beaconRoot` |
| the `accessList` given to `eth_createAccessList` | unknown fields in overrides, such as the older `coinbase` |
| a call's `nonce` in the transaction that `eth_simulateV1` reports | code for a precompile; overrides of the chain's rules |
| `gasPrice` in filling a transaction of type 2 | overrides and `txIndex` in traces of transactions and blocks |
| | a wrong `chainId`, and blobs, in any call |
| | fields that the given type of transaction lacks |
| | a backward range in a filter or subscription; surplus arguments of `eth_subscribe`; percentiles out of order or range |

Prices are accepted, and do what they do in a signed transaction: nothing. As in go-ethereum, a call's `nonce` does not replace its sender's, a subscription or a poll replays nothing from
before it was made, a tracer passes over another's options, and unknown fields outside overrides are passed over. Libraries send such fields as a matter of course.

A run that uses the nonce of a sender with overridden code is made again with the true nonce. A call that is sent from an account with code now raises that account's nonce
before the code creates anything, as in go-ethereum; no signed transaction reaches that branch. `latest` takes number, time and ancestry from one block.

## Tests
`internal/gateway/arguments_test.go`, and the three tests in `lab/cases/reads` that first showed the bug.
One row of `TestAccesses`, "a call from a contract", pinned the nonce that was too low. It now demands 2, for the call and the creation, in place of 1.

## Cost
A client that sent an override which did nothing now gets an error. A call that uses such a nonce runs twice and asks a relay once. That was not measured.

## Review
A tester who had not written the fix put some thirty odd arguments to a real gateway. Two were still ignored, and are mended, with rows in `arguments_test.go`:

- A call with `gas` of zero ran with all the gas there is. It now fails, as in go-ethereum. An estimate still takes zero for "no bound", as there.
- A null in a list of addresses matched every address, so the others in the list were ignored. It is now refused.

A range from a tag back to an earlier block is empty, which is true, though go-ethereum refuses it. A call's `type` is passed over, as there.

The changed row of `TestAccesses` is as strict as before, and right: go-ethereum raises the sender's nonce before a call, so a creation by that sender leaves it at 2. The other tests lost only their marks.

A second tester read those two changes, and found nothing.
