# A design for EIP-7702

Type 4 is refused. This is how it could be accepted; nothing here is built or measured.

A type 4 transaction carries authorizations. Each is signed by an *authority* and names a delegate and a nonce. If the nonce is the
authority's next, and the authority is no contract, its nonce goes up by one and its code becomes a pointer to the delegate. Otherwise that
authorization is skipped. They stand even if the call reverts.

## What Weft assumes, and the EIP breaks

| Assumption | Who relies on it |
|---|---|
| Code, once set, never changes | Gateways keep its witness for ever, so calling a contract needs no word from its group |
| A signer has no code | A run never reads its sender's code; the sequencer bars addresses with code from sending |
| Only an account's own transactions change its nonce, by one each | The sequencer counts nonces without executing anything. P4 rests on this, and so does "saved means that it will run" |

## Code: a pointer is a value, not a hash

A `Code` key holds a hash. For a delegation let it hold the 23 bytes of the pointer itself, padded with zeros; no hash will be found that looks like that.
Then a delegation needs no row in the table of code, and the rule becomes: *a hash* never changes. Zero and pointers have ordinary witnesses
and writers, as zero has today. A call to an account reads that key already, so it gains one claim, for the delegate's code, which never changes.
Writing a pointer must not bar the address from sending.

A run must now read its sender's code when something calls the sender or looks at it. Only then does the sender's group join, so plain sends keep P5 as it is.
But every `safeMint` and every refund to the sender gains a witness. Compiled traces already leave delegated code to the interpreter.

## Nonces: the sequencer decides each authorization

Deciding in execution would make a nonce depend on an outcome, and the sequencer could save a transaction whose nonce turns out to be used.
But both conditions are things that the sequencer knows: the next nonce, and whether the address is barred as a contract.

1. The gateway recovers the authorities, and lists each with its nonce and whether it expects it to be valid. It predicts on that.
2. The sequencer checks each in order, and stamps the result on the entry. If one differs from what was expected, it returns the submission to be predicted again.
   Hosts apply the stamps, and recover no signature.
3. A valid authorization holds its authority's nonce as an attempt does. The authority's later attempts name the entry as their previous one, so they are void if it is.
   After a void the nonce stays held for that transaction, whose retry finds the same authorizations valid.
4. An entry has one previous attempt, its sender's. So it is admitted only when its other authorities have none unsettled. That is a wait of one round trip; for an
   authority that never rests, the sequencer has to hold its new attempts back for that long.
5. Relays index authorizations beside attempts, so that `eth_getTransactionCount` counts them.

A transaction that turns out to lack its value still applies its authorizations, since their nonces are gone. One transaction can hold about 670, at
a signature check each, so admission must charge for them.

## What is left: a delegated account that creates a contract

`CREATE` and `CREATE2` raise the creator's nonce, inside anybody's transaction, depending on state.

| Option | Cost |
|---|---|
| A. Neither raises a delegated account's nonce. `CREATE2` works; `CREATE`, whose address needs the nonce, fails | A difference from Ethereum. Wallets deploy with `CREATE2` or through a factory |
| B. Such an entry claims the nonce. It is admitted only when the account has no unsettled attempt, and the account sends nothing until the settlement brings its new nonce | Exact. But a settlement then decides something, and an account can't send while that entry waits for a group |
| C. Count nonces in the state, as Ethereum does | Every transaction touches its sender's group, and a saved one can become invalid |

**Build A first.** B can follow as a later version of the rules, if a real wallet needs it.

## To be sure of it

It is a new version of the rules, and changes `Attempt` and `Entry`. The oracle needs only rule A, since go-ethereum has the rest. The
EIP's state tests should pass but for those that create. The simulation must race an authorization against its authority's own transaction at the same
nonce, with voids on both sides, and check that exactly one uses it.
