# Bug 305: `eth_createAccessList` differed from go-ethereum's

## How it showed
A tester compared the two on random bytecode, and 76 of 450 answers differed. That script was lost. A developer wrote another, in which 262 of 400 did, some in several ways:

| Difference | Calls | Harm |
|---|---|---|
| Only the order | 125 | None |
| A call that can't run, for lack of funds or of intrinsic gas, got a list and an `error` field instead of an error | 49 | A client that reads only the list and the gas goes on |
| A slot or an account was missing | 39 and 8 | An inner call that is short of gas fails earlier than it would with go-ethereum's list. Once the whole call had another outcome |
| An account that the call creates was listed | 35 | 2,400 gas for nothing, since a new account is warm |
| Another slot or account was listed too | 16 and 12 | 1,900 or 2,400 gas. The rows of a given list for the sender and the recipient were kept |

## Cause
The list was made of the keys that a run had fetched from the state. Those are not the keys that its opcodes name: a creation fetches its new account, and an opcode that fails for gas, or in a static call, may fetch nothing.

## Fix
The list comes from go-ethereum's own tracer, and is sorted as there. A call that can't run gets an error.

A traced run has no budget, so each follows a plain run of the same call. That one has fetched the state, and shown whether the call belongs in the slow class.

One difference is kept. go-ethereum forgets the recipient's slots before each run, so it drops one that only an earlier run used, and may never come to an end. Weft's list only grows, for 16 runs at most ([bug 265](bug-265-access-lists.md)).

## Tests
`TestAccessListsAreThoseOfGoEthereum`, in `internal/gateway`, asks a real network about 1,000 random calls, and compares the list, the gas and the error with go-ethereum's tracer on go-ethereum's state. It fails without the fix.
It passed once with 8,000 calls, and with 400 against a whole go-ethereum node, which is not in the test because it would add to `go.mod`.

## Cost
Twice as many runs, half of them on the interpreter. No format or message changed.

## Review
A reviewer ran a tester's fuzzer, which has random contracts on real state, while gateways, groups and the leader were killed and paused. With each of 221 lists, go-ethereum had the gas and the outcome that Weft had named.
