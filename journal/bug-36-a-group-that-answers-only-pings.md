# Bug 36: a group that answered only pings blocked transactions that did not touch it

## How it showed
A lead needed an input from such a group, and waited for ever, as did every later transaction on the entry's keys. And a heavy first transaction whose sender's account was in such a group got no receipt.
The first also made `TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings` fail now and then under the race detector.

## Cause
A wait for an outcome ended only when the group was suspected, and that took a failed ping or a witness that a gateway had asked for in vain.

## Fix
Each such wait has a deadline, `peers.OutcomeOverdue`, of one second.
- A host then asks the other participants, or recomputes (`awaitGroup`). It passes the group over until that has answered the overdue request, so a chain of inputs waits once, not at each link.
- A gateway or lane asks the other participants after one second, and has another group recompute after two, or after one if there is no other participant (`search.widen`).
- If the lead has pruned the entry, history is asked beside the other participants, since those may never answer.

At a gateway that time starts again whenever the lead answers an earlier request, so a group that is working through a backlog is left to it. The first request stays open in any case.

## Tests
`TestALeadDoesNotWaitForEverForAnInputOfAHungGroup`, `TestAKeyIsNotHeldUpByAWriterWithAnInputOfAHungGroup`, `TestASenderOfAHungGroupGetsItsReceipt` and `TestAnOutcomeThatIsOverdueIsFoundElsewhere`, in `internal/gateway/submit`.
`TestAChainOfInputsWaitsOnceForAGroupThatAnswersOnlyPings`, in `internal/host`, and `TestAGroupThatWorksThroughABacklogIsNotOverdue` and `TestWhatTheLeadHasPrunedDoesNotWaitForAHungParticipant`, in `internal/platform/peers`.

`writePastAHungLead` chose its addresses by another order than claims have, so it left the lead to chance, and tried up to twenty times. It now uses the claims' order, is called `writePastAHungGroup`, and runs both with the hung group as the lead and without (see the review of bug 76).

## Cost
A group that is merely more than a second behind now has some of its entries run by other groups as well: those whose outputs their own entries need. A gateway that waits for only one of its outcomes can't see that it is working, and has that one run elsewhere too. That was not measured.

## Attempts that failed
At first a gateway's deadline was plain. By the code, a flood of heavy calls on one group would then have been recomputed by up to four others.
To pass the gateway's suspicions on to the lead was considered, and not built: in [bug 37](bug-37-a-group-whose-disks-hang.md) no node has any.

## Review
A reviewer read each wait for an outcome, and found none without a deadline. `writePastAHungLead` checks what it did before, and still fails if the hung group never leads.
For runs with real processes, see [bug 37](bug-37-a-group-whose-disks-hang.md#review).
