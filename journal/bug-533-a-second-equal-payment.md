# Bug 533: a second, equal payment reported success and was never made

## How it showed
With ethers 6 on its defaults, a wallet paid the same amount twice, and awaited each receipt. Both had status 1, and the payee had one payment. ethers keeps a nonce for 250 ms, and Weft's prices never change, so it signed the same bytes. A duplicate got the first answer.

## The rule
`eth_sendRawTransaction` gives error 7, "already known", with the hash as its data, if any gateway may have given the receipt before the call began. Any gateway can get a receipt from the hosts once the final attempt is in the log. So the hash needs **proof that this attempt was placed after the request came.** There are two kinds. [Bug 549](bug-549-already-known-too-soon.md) later added a question to the gateways, for a send that has neither; the table of answers below is from before it.

1. **The gateway's own attempt** (`novelty`, in `gateway/txpool`). The request was there when the job was submitted or offered, and that was placed. This covers a first send, and costs nothing.
2. **The log's end** (`logEnd`, in `gateway/ethapi`). Each plain send asks the leader for it, in the call that reads share, and does not wait. A later position is proof. This covers a copy whose transaction another gateway, or an earlier request, takes into the log.

| Option | Why not |
|---|---|
| Give the hash to whatever joins a job at this gateway | That was my first guess, and it is wrong. The job may only be waiting for a slow reply, while another gateway has given the receipt |
| Remember the receipts that were given, and ask the other gateways | A silent or restarted gateway can't say, and each receipt would cost memory |
| Only the log's end, and wait for it before the send begins | It is the simplest, and exact. But it adds two round trips to every plain send |
| Only the log's end, without waiting | The send's own attempt can overtake the question, and a first send would then fail |
| "nonce too low", as go-ethereum gives | Here that is a refusal, after which a client may sign again |

A lane goes on with its job when a gateway offers the same bytes again, so its report might be of an attempt that is older than the offer. I first added a field for that to the report, which the last release can't read. In its place, a ticket's low bits now count the repeats of one offer. A lane that has an attempt for another offer returns the new one, as it does another gateway's copy.

## What a client sees
| Case | Answer |
|---|---|
| The same bytes twice in a batch, or on one WebSocket, before they run | The hash for both, and one run |
| At two gateways at the same moment | The hash from the one that places it. The other gave it too in 82 of 100 tries at round trips of 2 ms, and otherwise "already known". ethers' `FallbackProvider` succeeded 30 times of 30 |
| A copy of what waits for a group or a nonce, at any gateway | The hash |
| A copy of what has its final position, and waits for hosts | "Already known", once the outcome is there: this gateway can't know that no other has it |
| A failed receipt | The same as a successful one |
| A first send whose lane dies, while the leader is slow to give the log's end | It may be "already known", since both proofs are missing. That is true, but for "already". It is [bug 549](bug-549-already-known-too-soon.md) |

| Client, on "already known" | What it did |
|---|---|
| ethers 6.17, over HTTP and WebSocket | Throws `UNKNOWN_ERROR`, with the code and the hash in `error`. Of ten second payments, 6 threw and 4 were made; none was lost |
| ethers 5 | Throws `SERVER_ERROR`, likewise |
| viem 2.58 | `sendRawTransaction` throws, with code 7 and the hash. By its source, `sendTransaction` calls those words a `NonceTooLowError`, as it does go-ethereum's |
| go-ethereum's client | An `rpc.DataError` with the code and the hash |
| cast 1.7.1, behind a proxy that repeats each send | Prints the error |
| `forge script`, behind that proxy | Sends again four times, and fails. It signs no other nonce, and the payee was paid once |

The message is exactly go-ethereum's, since some tools compare it whole.

## Tests
In `gateway/txpool`, `TestOnlyWhatComesBeforeItsTransactionRunsIsNew` and `TestACopyThatJoinsAJobIsNotNewIfAnotherGatewayHasGivenTheReceipt`; every test there, and the simulation, checks that nothing is called new which had its position.
On real processes, `TestWhatHasRunIsAlreadyKnownAtEveryGateway`, `TestEveryCopyOfWhatIsUnderWayGetsTheHash`, and the ethers scenario of `e2e`. The judge's promise S8 holds both directions, each with a lie.
