# Bug 379: a replica that nobody asks holds an unsettled entry for over a second

## How it showed
In simulated seeds 512834 and 521002, a group paused, and a replica of another group was over a second behind.

## Cause, in the first seed
Entry 84 needed both groups, and was ordered 20 ms before the pause. Its finisher had its outcome only 0.9 s later. Why it took so long is not traced.
The other group's runner took the inputs from that settlement, and stored the entry just in time. The replica that stands by did not.

A host that nobody asks waits for a settlement for at least 1.2 s (`heldGenerations`, in `host/schedule/settle.go`). So the simulation's bound of 1 s fails whenever a settlement is that late.
By our reading, a read or a wait for an outcome ends the host's wait at once, so no client sees it.

## Why it is open
The wait keeps hosts from descending on a slow lead ([hosts without settlements](hosts-without-settlements.md)). A shorter one needs a measurement with 400 groups.

`TestAHostStoresAnUnsettledEntrySoonWhileAnotherGroupIsPaused` in `lab/sim` is marked. It scripts the host's half: the settlements are lost, and not late.
