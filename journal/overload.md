# Why a backlog fed itself, and what it costs now

## The problem

Offered 64,000 tx/s of `hot-pool` at 400 groups, with clients that resend after 5 s, the network fell to a sixth of its ceiling and stayed there. We had blamed early nonces without tracing it.
This time we reproduced it on one machine (18 cores, 4 gateways, a lane; ceiling about 20,000; 40,000 offered), and printed each second what every gateway and the lane held and did. Early nonces were one cause of five.

| What the trace showed | Cause | Change |
|---|---|---|
| The lane returned 3,000 offers a second, and later 45,000 | Three exceptions let a nonce go ahead however far its sender was behind. And a copy that lost a race at the lane came back after 5 ms, insisted, and spoiled the chain | [One rule for early nonces](early-nonces.md#one-rule). A copy rests until the log has its nonce, and insists only on the leader's word |
| The lane finished 10,000 a second, but few clients got a receipt | A resend goes to any gateway. The original ran where nobody waited any more, and the copy sat behind 110,000 others that were also copies | The updates name each ordered hash. A copy is then dropped, or goes first if its client is there |
| 110,000 waited for a core, while the cores were idle | A core got 400 µs of work from each step of the loop, however long steps took | The batch grows with a core's wait for the next |
| Then, with resends after 2 s: 5,000 to 16,000 answers a second, and not one receipt at a client | Each step took 512 arrivals, however long steps took. Requests were taken after their clients had left | Arrivals get as much of the loop's time as all else |
| The lane's queue was 400 ms long, and the client was denied cores for having too much under way | Credit had a floor, and grew with the gateway's own delay | [Credit follows the wait in the queue](#credit) |

Two of the five are the design's "a fixed window is a limit of window ÷ latency", in places where we had not seen a window.

| Single runs, one change after another | Carried, first send to last receipt | Lowest second | Refused | EVM runs for each |
|---|---|---|---|---|
| Before; 20 s of overload | 8,345 | 1,900 | 273,221 | 6.3 |
| One rule for early nonces; 15 s, as below | 10,189 | 7,800 | 142,593 | 5.7 |
| And copies, and the batch | 16,222 | 11,800 | 0 | 4.3 |
| And a credit that shrank in proportion to the wait | 15,372 | 8,800 | 18,993 | 4.4 |

That machine was short of CPU, so the last two do not differ by more than its noise. On 8 cores with one gateway and resends after 2 s, the turn for arrivals took the worst seconds from no receipts for ten seconds to 2,200, of a ceiling of 9,000.

## Resends

| Option | Why not |
|---|---|
| Drop a transaction when its last request ends | A resend then loses its place, and a sender's chain always has holes. And a queue that is first come, first served settles at the clients' time-out, so that each is served just as it leaves |
| Turn away whatever is unchecked after a second | A burst or a change of leader would give errors, and an error is resent sooner than a time-out |
| Choose the flow from the call's bytes, before any run | Two pools behind one router would share a queue, whenever the bytes don't tell them apart |
| **The updates name each ordered transaction** | It costs 12 bytes and a look-up for each transaction at each gateway. The original keeps its place, and a copy costs one signature check at most |

## Credit

| Rule | After a pause of 6 s at 12,000 tx/s on one machine |
|---|---|
| The lane's rate times the gateway's way, shrunk in proportion to the wait | The lane's queue stayed at 3,000 to 5,400, and the others' worst second had 377 ms |
| **A window that each job moves, by its own wait in the lane** | 100 to 600 after the first second, and 221 ms |

The second is FAST TCP's rule, with a slow start. It needs neither the lane's rate nor an estimate of the way, so both are gone. Three tries failed:

- A job's own wait is not enough. The queue is by age, so old jobs pass, and report no wait while young ones lie there. A burst of equal age opened the window to 3,800. The lane now reports the work that the job has passed, if that is more.
  It counts only the same gateway's, or a gateway that is behind could never catch up.
- Nor may the whole wait count. A reviewer showed that one client's holds then closed another's window, and left it 50 tx/s of 1,000. It now counts only as far as the job's own client has work in the queue.
- We counted the wait behind a sender's earlier nonces too. Two gateways then shrank each other's windows, and `busy-sender` fell from 8,500 tx/s to 800.

## What is left

- Refusing is not free, and a client that resends everything for ever makes the excess grow without bound. At twice the ceiling the gateways' loops end up mostly answering resends: see [the results](results-of-the-first-release.md#overload).
- A transaction that is run far ahead of its turn finds fewer of its keys, if it depends on its sender's earlier ones, as a Safe's or a bundle's does. The lane then checks its signatures again, and waits for fetches.
  So past their ceiling those still get dearer: `exchange-safes` falls from 12,000 tx/s to about 6,000 on a machine that is short of CPU. Running a sender's waiting transactions on top of each other would end that.
  It has to be done at the lane, since a gateway has only some of them. It is not built.
