# Bug 670: after a recovery, a stream resumed on other transactions without a word

**Fixed for readers that give `log`.** [The stream's own page](a-stream-that-keeps-up.md) had noted it, and a model that listed the known bugs counted it as a wrong answer.

## How it showed
A reader had position 2. A recovery ended the log at position 1, and the new log gave position 2 to another payment. The reader resumed after 2, and got no error. So it kept a payment that no longer exists, and never saw the one that does.
The manual told it to check its last transaction after a recovery, but nothing told it that there had been one.

## Cause
A reader's cursor was only a position, and a recovery gives lost positions again.

## Options
| Option | |
|---|---|
| Put the log's name into `through` | It would protect today's readers unchanged. But `through` is documented as a position, and readers compare it with receipts' |
| On a recovered log, refuse every bare position after the recovery's | Such a position may just as well be the new log's. Every reader of a network that was ever recovered would stop |
| Let the new log skip positions | Hosts, relays and history all take positions to have no gaps, and a recovery may not know how far the old log got |
| Name the block or transaction at `through` | It is exact also within the last block. But a message may end at a void attempt, which the stream never loads |
| **Each message names its log, and a reader gives that back** | Chosen |

A gateway knows up to which block each earlier log is the same as its own. It takes an old log's cursor up to there. Otherwise the error's data is the position to go back to. A cursor of another network is refused too.
Within the recovery's last block it may ask a reader to undo transactions that were in fact kept, and then gives them again.

**A bare position works as before, and so is still not checked.** Nothing can tell which log it came from. The sample in `e2e/exchange.test.js` gives `log`, and now also reconnects by itself.

## Test
`TestAStreamDoesNotResumeAtAPositionThatARecoveryHasGivenAgain`, in `internal/history`. Before the fix, the reader with the lost transaction got no error.
