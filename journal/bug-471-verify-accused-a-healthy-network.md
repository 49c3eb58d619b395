# Bug 471: `weft verify` reported mismatches on a healthy network

**Fixed.** A tester of the operator's tools found it, in plain use.

| It showed when | Cause | Fix | Test that fails without it |
|---|---|---|---|
| A factory was deployed at an address that the genesis had funded | Every genesis account without code counted as a sender, whose nonce hosts keep as 0 or 1 | Only one with a nonce does | `TestAFundedAddressMayBecomeAFactory` |
| A contract of the largest size was called, after 256 MiB of other code | The oracle threw such code away, to spare the benchmark's memory | Only the benchmark asks for that | `TestALargestContractRunsAfterMuchOtherCode` |

## Cost
`weft verify` holds all code in memory, as it does the rest of the state.
