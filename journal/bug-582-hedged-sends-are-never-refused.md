# Bug 582: a client that hedges its sends is hardly ever refused

**Open.** It breaks L5. No answer is wrong, nothing is lost, and other clients' transactions go on.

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

## Not tried
It was found too late for a change to the rule that guards P4.

- **A gateway that would refuse has the others give up their copies too,** if neither a lane nor the log has one, and refuses once all have. That would mend the cause.
- **A flooding client's resends are refused at once,** for a while. Copies would then seldom overlap, but a client that resends without a pause could still keep them so.

## Test
`TestAClientThatResendsAtTwoFullGatewaysIsRefused`, in `internal/gateway/submit`, is expected to fail. A single copy is refused, and one that is resent at both gateways gets 72 "unknown" in 45 s. It fills their room by an outage, and not by a flood.
