# Bug 557: a missing field was read as zero

**Fixed** before any release had it.

## How it showed
An authorization in a call needed no field at all. With `contractAddress` for `address`, a nested `signature`, no `chainId`, or no `yParity`, it recovered to another account or to none, and was skipped.
A review got an estimate of 46,000 where 68,105 was needed, and no error. go-ethereum and anvil refuse each of these.

## Fix
`chainId`, `address` and `nonce` are required, and so is all of a signature or none. An unknown field is refused. A `v` of 27 or 28 was skipped in the same way, and is now read as the parity.

go-ethereum also refuses an authorization without any signature. Wallets estimate before they sign, so that stays, and the manual says what such an estimate lacks.

## The same kind elsewhere
The arguments of the other new methods were read for it.

| Argument | Was | Now |
|---|---|---|
| An unknown field of `trace_filter`, such as the `address` of `eth_getLogs` | Ignored, so the filter matched everything | Refused |
| `""` for a nonce, a block or a page of `ots_`, or for `after` and `count` | 0 | Refused |
| `"after": null` | Refused, unlike the filter's other fields | Absent |

Positions, block objects and overrides were strict already.

## Tests
`TestAnAuthorizationIsReadWholeOrRefused` and `TestFramesAreThoseOfTheirFormats`.
