# Bug 582: a client that hedges its sends is hardly ever refused

**Fixed.** It broke L5. No answer was wrong, nothing was lost, and other clients' transactions went on. A model that ran the check of the promises found it.

## How it showed
In [the last run of all scenarios](the-last-check.md#the-last-run), the floods of `overload` and `surge` had not drained after 45 s. Such failures had been put down to [bug 288](bug-288-a-backlog-of-dear-calls.md), or to crowded cores.
But the gateways did not keep those backlogs: they shed most sends after two or three seconds. It was the client that kept them.

## Cause
The flooder sends a copy to another gateway after 1.5 s without an answer, and resends 0.2 s after an "unknown". It drops half of what is *refused*.
A gateway must not refuse what another may still run (P4), so it then says "unknown (another gateway has a copy of it …)". That is in `gateway/submit/copies.go`.

Once a transaction has copies at two gateways, their waits overlap. Each gateway sheds its own while another has one, and the client replaces it at once, as the manual advises. So it ends only by running, at the contract's pace.

| The flooder's answers, from second 25 to 63 | Refusals | "Unknown", for another copy | Transactions still open |
|---|---|---|---|
| `surge` | 2,324, none after second 40 | 87,537 | 2,759 at second 34, and 2,358 at 66 |
| `overload` | 124 | 13,042 | 711 at second 26, and 106 at 66 |
| `overload` at `48af630c` | 74 | 7,165 | 710 at second 26, and none at 58 |

**The third release has it too.** It passed its one run with the same seed, and drained in 39 and 33 s. Its contract ran about 20 calls a second, on a machine that was otherwise nearly idle. This one ran about 15, beside seven other networks. So these runs do not show a regression, nor rule one out.

`surge` has room to wait, so its first refusals come after 15 s, when every waiting transaction has its copies. The third release did not have that scenario. Its gateways began to refuse after about 4 s.

## What else broke in `surge`
- **S5.** While anything waits for over a second, a gateway gives a gap in the nonces its long patience. So gaps were refused after 60 s, though the flood had ended.
- **S4.** The check gave up, and closed its connections with 1,340 sends open: 1,327 of the flooder's, and 13 of those gaps.

## Fix
A gateway that would refuse sends a *withdrawal* with its question about copies (`txpool/withdraw.go`). Each other gateway marks its copy, and names only what it could not mark.
A marked copy never goes to a lane or the log, unless its client sends it again. After a refusal for load it is refused at once, with words of its own.

| A copy is not withdrawn if | Why |
|---|---|
| a lane or the log may have it | Nobody can call it back |
| another client has sent it too | Anybody could cancel a transaction by sending it on an empty quota |
| the refusal is for load, and the copy is being prepared | It is about to run |
| the refusal is for load, and the copy has room and waits for a group, or is cheap and waits for a nonce | A resend would turn "delayed" into "refused" (P5), or leave the gaps of [bug 641](bug-641-a-wait-for-a-nonce-is-no-overload.md) |

Then the answer is "unknown", as before. A silent gateway is left out, as before.

Two things came up only while I read the design through.
- A withdrawn copy's own refusal must withdraw nothing. Otherwise two gateways could end each other's resends in turn.
- In an overload a resend often has no job, and only waits for its original at the very gateway that is refusing. It has to carry the mark until it gets one.

The withdrawals are a new field of a map, which a gateway of release 4 skips. It names its copies as it did, so beside one the bug remains, and nothing gets worse but that a refusal for a gap or for funds can become "unknown" too.

| Option | Why not |
|---|---|
| Refuse a flooding client's resends at once, for a while | A client that resends without a pause could still keep its copies overlapping |
| One owner for each sender | It ends this bug, but needs leases and fencing, and nine sends in ten would pay a round trip |
| End the copy with "unknown" | Its client would send it again at once |

[Bug 150](bug-150-a-missing-nonce.md#a-gaps-patience-is-its-senders) has the gaps that waited for 60 s.

## Two regressions
A model that tested the fix on real processes found both within twenty minutes, with no fault.

- **A transaction ran 21 blocks after its deadline.** A withdrawn copy without one stayed in its pool, and a resend with a deadline revived it as it was. A request that renews an ended wish now brings its own deadline and key. An earlier one that is still open with another deadline gets "unknown". The same held for a copy that a paused gateway was about to drop. `TestAResendOfAWithdrawnCopyHasItsOwnDeadline`.
- **Two rivals had each other refused.** Their prices were within 10%, and their resends crossed. Each gateway called the later one underpriced, and so withdrew the other's original. That refusal depends on the order of arrival, so it now withdraws nothing, and becomes "unknown" while another gateway has a copy. `TestAResendThatIsUnderpricedElsewhereLeavesItsOriginal`. My first test crossed two resends, and passed without the fix, since that needs a race.

## Cost
None for a transaction that is not refused. A copy that another gateway would have run in its turn is now refused with the first.

## Tests
`TestAClientThatResendsAtTwoFullGatewaysIsRefused`, in `gateway/submit`, lost only its mark: it had got 72 "unknown" in 45 s. `withdraw_test.go`, in `gateway/txpool`, has the table's cases.

`TestAFloodOfHedgedCallsEndsIn45Seconds` puts the check's flooder on the scripted network: 2,000 calls in 20 s, at three gateways.

| | Without withdrawals | With them |
|---|---|---|
| With room to wait, or with little | 25 and 382 were still open 45 s after the flood | All had ended after 9 s |
| The pools' refusals | 17,717 and 32,336 | 5,039 and 3,995 |

I ran `surge` and `overload` once each on 8 cores with a load average of 70 to 220. Their floods did not drain in time, the gateways lacked cores even for signatures, and I stopped both before their verdicts. That shows nothing either way.
On four quiet cores each, both then passed unchanged with `-strict`, with seeds 1 and 60110.
