# Bug 150: a missing nonce holds up later ones, for up to a minute

**Open. The wait itself can't be mended.** One case, in which later nonces were refused where they should wait, is [fixed](#a-gateway-that-has-not-needed-the-group).

## How it showed

The tester of the promises noted two things, which are both still so. A paused gateway holds up its senders' later nonces at every other. And a gap is refused only after a minute, not 5 s, while the network has trouble.

## Why no fix can work

A nonce must not run before the one ahead of it. If only a paused gateway has that one, perhaps still unread in its socket, no other node can get it. Nothing was saved, and its client has had no answer, so the client sends it elsewhere. Then all go on at once.

A gateway can't tell a nonce that was never sent from one that another gateway holds until a group returns. If it refused after 5 s all the same, an outage would turn its senders' later nonces from delayed into refused, against P5.
So it waits for a minute while it sees such trouble. To ask the other gateways would shorten that only while all of them answer, and would help only a client that has left a nonce out. It was tried, and does harm: see the review.

## Tests

In `gateway/txpool`, `TestAPausedGatewayHoldsUpNoLaterNonce` and `TestAGapIsRefusedAsSoonWhileAGroupIsDown` show it, and are expected to fail. `TestALaterNonceGoesOnOnceTheMissingOneIsSentElsewhere` shows the way out.

## Review
A second developer attacked both halves. The first holds: no node but the paused one has the bytes.

The second is a choice and no impossibility, as the page says. Gateways could ask each other, or tell the leader, which senders they keep waiting. But a gateway that does not answer may have the nonce, so the minute would stay for that case,
and a nonce that one has just refused for lack of room is at none, while its client is about to send it again. Its later nonces would be refused in an outage, where now they wait. That is worse than a late answer to a client that has left a nonce out.

A third developer built that on the scripted network, in its best form: a gateway could look into the others' pools at no cost, and kept the minute if one was stopped or might have the nonce. `TestAGapIsRefusedAsSoonWhileAGroupIsDown` then passed.
But with a group down, nonce 0 was refused for lack of room at one gateway and sent again 3 s later each time, while nonce 1 waited at another. That got "nonce too high" after 5 s. Without the change it runs when the group returns, after 16 s. So it was left out.

That trial showed one more case. A gateway sees that a group is down only if it has asked that group for something. One that has not refuses a later nonce after 5 s, though the earlier one waits for that group at another gateway.
The refusal is true, in that this submission never runs, and it names the nonce that is missing. But P5 would have it wait.

## A gateway that has not needed the group

That last case is fixed. Once a sender's nonce has been missing for a second, the gateway holds a roll call: it asks every group that hosts any address for a witness, once a second. That is the question which has the other gateway park the earlier nonce.
A gap is refused after 5 s only if a roll call of the last two seconds has ended, and no group has been suspected for 5 s. Those 5 s let the other gateway release what it has parked. The change only puts refusals off, so it can't make one untrue.

It costs one witness a second from each group, for each gateway that lacks a nonce. And a nonce that really was left out is now refused late in any outage, where before that was so only at gateways which had met the outage.

The tests are in `gateway/txpool/roll_call_test.go`. `TestALaterNonceOutlastsAnOutageThatItsGatewayHasNotMet`, in `lab/cases/pool`, is the case on real processes. Without the fix they get "nonce too high".

A gateway still can't see trouble that only another has: one that is overloaded, is cut off from a group, or takes over 5 s to release its backlog. And the minute holds in a longer outage too, as S5 says.

A reviewer read the roll call and found no fault: it can only put a refusal off, and not beyond the minute. Without it two of its scripted tests fail. All passed once with the race detector, and the one on real processes passed three times. No other fault was tried on real processes.

## A gap's patience is its sender's
With no group down, a gap still got its minute while anything at its gateway was over a second late. So one client's flood had everybody's gaps refused after 60 s ([bug 582](bug-582-hedged-sends-are-never-refused.md)).

A gateway now asks all gateways before it refuses a gap, and again each second (`txpool/gaps.go`). It waits on only if one *may* fill it:
- that gateway has a job with the nonce;
- it has told a transaction of that sender to try again in the last 5 s, which is the case that the third trial above got wrong;
- or that client has had late transactions there whose senders are not known yet.

If a gateway is silent, has just woken, or is of release 4, the old rule decides. An outage still gives every gap its minute.
So a later nonce now also waits for one that is held up only at another gateway, which this one could not see before.

| Option | Why not |
|---|---|
| Go by the client's own backlog | A team is one client, so its flood would hold up all its senders' refusals. Trouble elsewhere would stay unseen |
| Have each gateway announce the nonces that hold others up | That costs most in a large backlog, where such news is dropped |

It costs a round trip before a gap is refused, and 5 MiB at most. The tests are in `gateway/txpool/gaps_test.go`, and `TestAGapIsWaitedForWhileAnotherGatewayMayFillIt` in `gateway/submit`. The simulation does not ask, and so runs the old rule.
