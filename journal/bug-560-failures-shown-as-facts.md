# Bug 560: the console showed what it had failed to load as a fact

**Fixed** before any release had it.

## How it showed
A review used the console in Chromium while it paused nodes. With the group of a token of 6 decimals paused, a holder's page said 90,000,000 for 90, until a reload.

## The kind, and each fix
The page had one way to fail, and it looked like an answer. Now only `NotFound`, which is the network's own word, is shown as one. Any other failure says "Could not load", and is tried again after 1, 2, 4 and up to 30 s.

| It said | Why | Now |
|---|---|---|
| An amount without its decimals | Any failed call counted as 0 decimals, and was remembered | Only a revert or an answer counts. Until then the amount is in "base units" |
| "Not found", with the sequencers paused or the gateway gone | Every error had that heading | "Could not load" |
| "transaction not found", of one that waited for a group | That was the error of its trace | The page says what it waits for, and goes on to the receipt |
| That the wait had been "predict" | The timeline had no such step | "wait for a group" |
| That transactions wait for "a core", with no leader | The pool gives no core work while the log is congested | The health report counts them for the log. The metric is unchanged |
| Every group "down, 0 waiting", with no leader | Hosts are not ready without a log | "no log", and one problem in place of one for each group |
| "Size 0 MiB" and "Lag 0 ms", of a group that is down | Zero stood for unknown | "unknown" |
| "There are none", on a token's own page | The list was of tokens that the address had sent or received | Its title says so, and another list has the token's own |
| "Creates 0x…", of a deployment that had reverted | A receipt has the address anyway | That it made no contract |
| "No gateway remembers", if one had not answered | | "Could not load" |

A token that halts in `decimals()`, and does not revert, stays in base units: its error has the same code as the gateway's own failures.
What an unfinished transaction waits for is judged from the health report and the group of its recipient. For any other group that is down, the page says "perhaps".

## Tests
`TestWhatFailsToLoadIsNotShownAsAFact` and `TestTheExplorerInABrowser`.
