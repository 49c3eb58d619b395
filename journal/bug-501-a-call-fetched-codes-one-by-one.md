# Bug 501: a call ran again for each code that its gateway lacked

## How it showed
A developer ran [the check of the promises](checks-of-version-3.md). In `all-at-once`, a call and a trace that look at 2,048 codes, which is allowed, had no answer in 86 s, while gateways restarted. That broke S7. On the mended network they took 31 s.
On a network with no other load, such an `eth_call` took 18 s after its gateway had restarted.

## Cause
A run was cut short at the first code that the gateway lacked, and only that code was fetched. So the call ran 2,048 times, each time a little further, and its client had to rest after the longer runs.

## Fix
After eight such rounds, a run goes on as if the missing code were empty, until it has met 64. All are then fetched at once (`dryrun/view.go`). Its result never counts.
Such a run may go where the true one does not. So it stops at the first key that it would have to fetch, and the call waits for only the first code: a group that is down holds up no call that does not need it.

Fetching the code of every hash that the call has read would not do. If the gateway remembers the hashes, no run gets far enough to read them.

## Test
`TestACallDoesNotRunAgainForEachCodeThatItLacks` counted 2,005 runs without the fix, and allows 100. `TestACallWaitsForNothingThatItMeetsOnlyForLackOfCode` guards the rest.
On real processes, the call of 18 s now took 0.8 s. Each ran once, on busy cores. `all-at-once` was not run again.

## Cost
A call that lacks more than eight codes may fetch some that it does not need.

## The residue: plain Solidity calls
A tester called 2,040 contracts with `P(a[i]).f()`, at a gateway that had just restarted. `eth_call` timed out after 30 s, and a send took 34 s. Solidity reverts if a call returns nothing, so a run that went on without one code found no other.

After such a run, the call now fetches codes as it goes, under the same limits as for keys (`dryrun/run.go`). Such a run has guessed nothing, so it waits only for code that it needs.
`TestACallThatNeedsEachContractsAnswerDoesNotRunAgainForEach` allows 30 runs for 600 contracts, and fails without it.
Those codes cost a round trip each. A call whose client has no memory to spare, or that finds no place among the waiting runs, still runs again for each code meanwhile.
