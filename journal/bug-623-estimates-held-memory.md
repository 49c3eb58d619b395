# Bug 623: estimates held memory that no limit counted

**Found** by a model that tested execution. 4,000 estimates of a call that logs its gas, as ERC-4337's EntryPoint does, took a gateway to 1,870 MiB.

**Cause.** When a try's effects differ, the estimate finds out whether they only record the gas. That takes dozens of runs, and it keeps the parts of about ten, each with 64 KiB of choices.
The cores take a client's calls in turn, so all its estimates were at that stage together. Every estimate also kept four bytes for each logged word.

| Option | |
|---|---|
| Only count the bytes | A bundler's plain burst would be turned away, though it could wait |
| Turns that all clients share | Two clients with slow calls could hold them all |
| **Eight turns for each client, and count the bytes** | Chosen. An estimate that waits has only digests. It runs its try again for the parts |

That alone left the tester's case at 1,210 MiB, nearly all of it garbage: each traced run made two copies of 64 KiB of choices, which were mostly zeros. A judge now has one such table, and its parts list only the places that its runs have used.

**The same mistake elsewhere.** `eth_simulateV1` and `eth_createAccessList` counted only the keys that they fetched. Under an override of all storage they fetch none. Now the first counts what each call has changed, and the second its list.

**Cost.** One more plain run for a try that differs. Those two methods reach a small `replyBytes` sooner.

**Tests.** `go test ./internal/gateway/ethapi/... -run 'EstimatesThatWait|OverriddenStorage'`.
