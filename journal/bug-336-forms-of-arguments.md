# Bug 336: some forms of arguments that go-ethereum takes were refused

A call with both `input` and a different `data` got -32602. go-ethereum runs it with `input`. So each method's argument types were compared with those of go-ethereum 1.17.10. These differed:

| Form | Now |
|---|---|
| `input` beside another `data`, in calls, estimates, access lists, traces and simulations | `input` counts. `eth_fillTransaction` still refuses, as go-ethereum's does |
| An estimate whose `gas` is below 21,000 | That is no bound. Only 0 was taken so |
| `type` as `2`, `"0x02"` or a word, in simulations and `eth_fillTransaction` | A number is read in any form, and anything else is ignored. go-ethereum has no such field |
| A storage key that begins with `0X` | Taken |
| Anything after a `null` in a list of topics | Ignored |

Addresses and topics are now read by go-ethereum's `FilterCriteria`, and our own parser is gone. Block parameters and tracers' options already used its types. `TransactionArgs` and the overrides are in its internal packages.

## What stays refused
go-ethereum silently ignores an unknown field of an override, and `txIndex` or overrides in a replay's trace. Weft still refuses those, since the answer would not be to the question that was asked.
It also refuses overrides that it can't obey, such as another gas limit or a moved precompile. Those are missing features, and the error says so.

## Test
`TestEveryFormOfAnArgumentThatGoEthereumTakesIsTaken` has 30 calls. The table was run once against a go-ethereum node in the same process, which is not kept because it needs more modules.
That corrected two guesses: go-ethereum takes no `null` for `eth_getBlockByNumber`'s flag or for `eth_feeHistory`'s percentiles, though Weft does. Its fresh chain had no safe or finalized block, and it gave the other 26 answers as listed.

## Review
A real gateway ran a call with `input` beside another `data`, and still refused five topics, and 2,000 choices for a topic. The test fails if `data` wins. The comparison with go-ethereum was not made again.
