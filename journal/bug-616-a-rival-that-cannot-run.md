# Bug 616: a rival that was itself refused had the waiting transaction refused

**Fixed.** It broke S12 and S19. A model that tested a transaction's path found it on real processes, in 4 runs of 4.

## How it showed
A transaction waited for the nonce before it. A dearer one with its nonce and without a chain ID was refused, as it should be, but the first was refused too, as "replaced".
Such a signature is valid on every chain, so a stranger could cancel an account's waiting transaction with one of its old ones from elsewhere.

## Cause
Rivals were judged by a list of their own: a deadline, and since [bug 573](bug-573-a-replacement-that-cannot-run.md) the funds. Admission has a longer one. So a missing chain ID, an empty quota, too much state, a forbidden deployment, a full group and too much code all had the same effect. The new test shows the first three.

## Fix
A rival is judged by the functions that admit it (`txpool/rivals.go`).
- `barOf` has all that ends a job whatever it would do. `advance` acts on it, and a barred job neither wins nor loses.
- For the rest, a rival with another price gets a *trial*: a dry run at the log's end, judged by `refusalOfRun` and by the quota, whose charge is given back. A verdict lasts a second. A job that has been admitted needs none.
- Only a rival's own gateway knows its client. So the price that every waiting job announces is marked as untried, and replaces nothing. A gateway with a cheaper job answers with that job's price, and the dearer one's gateway then tries its own and bids again.

The mark is a leading zero in the bid's value. Bids are tuples, so a new field would have needed a new version of the wire. A gateway of release 4 reads the same number and acts as it did, and its own bids count as tried.

| Option | Why not |
|---|---|
| Add the chain ID to the rivals' list | That was the fix of 573, and left all the other reasons |
| Try every job before its price is announced | A dry run for each transaction of a backlog |
| Judge by the job's own prediction | A job behind another that waits has no whole run, and no prediction may lead to a refusal |
| Replace nothing without a dry run | A transaction could not be replaced while its group is down, which is when clients want that most |

## What stays
- While a group is down and a dry run has not ended in 0.2 s, the rival is judged by its value and by the quota's word on the least gas. What it would add to the state is not known then.
- A rival that passed can still expire, or lose its funds or quota to an earlier nonce, as on go-ethereum.

## Cost
None for a transaction without a rival. A rival with another price takes at most one dry run a second, at its client's expense. Between gateways a replacement takes a round trip and a dry run longer.

## Test
`TestARivalThatWillBeRefusedHasNoneRefused`, in `gateway/txpool`: four reasons, at one gateway and two, in both orders.
