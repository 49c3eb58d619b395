# Bug 158: each link of a chain waited for a lead that was known to be down

## How it showed

The simulation's seed 586 broke P5: with one group paused, a host of another was over a second behind the log. The developer of the pool found it in a sweep, after the fix of [bug 128](bug-128-a-wait-for-a-write-gives-up.md) had given each seed another run.

## Cause

A finisher asks hosts for an outcome only once the attempts before it have ended. So a chain of such entries is asked for link by link. Each search gave the lead a start of 25 ms
before it turned to others, even if that lead was suspected already. The simulation's driver did the same, with 30 ms. Here a chain of 25 links took 0.85 s, and hosts of healthy groups waited for its settlements.

## Fix

`GoOutcome` asks the others at once if the lead is known to be suspected. Hosts did so already. The simulation's gateways and lanes now pass over a silent group for as long as its hosts do, and as a real suspicion lasts: 200 ms. No check has changed.

## Tests

`TestNoOutcomeWaitsForALeadThatIsSuspected`, in `platform/peers`, fails without the fix of the real code. `TestAChainOfOutcomesWaitsForAPausedLeadOnlyOnce`, in `lab/sim`, is the seed.

## Cost

For up to 200 ms after a suspected group has returned, others are asked for its outcomes too, and may compute them again. A suspicion that lapses is renewed at the cost of one wait.

## Review

A tester who had not written the fix read it, and did not build such a chain on real processes. The commit changes no check, limit or seed of the simulation.
Its driver now suspects a group only after all its hosts were silent, and for the same 200 ms as package `peers`. It does not ask that group meanwhile, which the real code still does, so the simulation is given no advantage.
The test in `platform/peers` fails without the fix. Seed 586 now passes with the old driver too, since later changes have given it another run.
