# Bug 412: overriding a call's block number changed `PREVRANDAO`

A tester of reads overrode a call's number with a lower one, and got that block's mix. The call takes the earlier block's ancestry for `BLOCKHASH`, and an ancestry gives the mix too.

The call now keeps its own block's mix, unless that is overridden as well. `TestAnOverriddenNumberLeavesPrevrandaoAlone`, in `internal/gateway`, fails without that. It costs nothing.
