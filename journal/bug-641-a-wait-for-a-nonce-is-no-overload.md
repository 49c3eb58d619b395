# Bug 641: gateways refused scattered nonces that only waited their turn

**Fixed.** It broke L5. A model that tested the limits found it on 32 cores. [Bug 642](bug-642-refusals-after-a-pause.md) has the same cause.

## How it showed
After three of ten gateways had paused for 15 s, 1,183 transactions were refused, and an idle network then drained at 350 to 850 a second.

## Cause
A job is refused once it has waited for 15 s in an overload. A wait for a nonce was left out of that only while its sender's *first* job at that gateway waited for one too. In a backlog that moves, that job is as a rule under way, so all behind it were charged.
Each refusal took the sender's later nonces at that gateway with it, and the other gateways kept theirs. So the sender's backlog lacked every tenth nonce, and each gap cost its client a round trip.

## Fix
A cheap job's wait for an earlier nonce is not charged (`waitsForCapacity`). The room in bytes, and a sender's 8,192, still bound such jobs.

| Option | Result |
|---|---|
| Charge no job's wait for a nonce | The finder's first trial. It failed three tests in `dear_backlog_test.go`: a chain of expensive calls is itself the overload |
| Spare only cheap jobs | Chosen. In the finder's run none was refused, and all had ended 2 s after the load |
| Have `weft bench` resend sooner | That hides the tail, and leaves the refusals |

In one run of the finder's script on 32 cores, with bench's resends unchanged, none was refused, and the backlog was gone in 1 s.

`weft bench` had also hidden these refusals: it keeps 20 reasons, and "nonce too high" filled them with its small numbers. It now leaves those out.

## Cost
A long chain of cheap calls now waits for as long as its sender moves, and is no longer cut after 15 s.

## Test
`TestCheapCallsThatWaitLongForTheirEarlierNoncesAreNotRefused`, in `gateway/txpool`.
