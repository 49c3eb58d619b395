# Bug 620: a refusal gave another account's balance

**Found** by a model that tested execution. A sponsor with 7 wei sent 100, with the authorization of a wallet that had 5,000, and was told "have 5000 want 100".

**Cause.** The refusal took the first balance that the run had read. Before EIP-7702 that was always the sender's, but an authorization reads its authority's first.

**Fix.** It looks for the sender's key. That costs nothing.

**Test.** `go test ./internal/ops/teamadmin -run NotAnAuthoritys`.
