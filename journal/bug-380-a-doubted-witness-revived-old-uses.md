# Bug 380: a doubted witness revived old uses in the lane's map

## How it showed
In simulated seed 524966 the lane's check of itself found a use whose input was not the output before it. The seed stopped there.

## Was any answer wrong?
No. We ran that seed on that build with only this check off. It went to its end, and every receipt, witness and store equalled go-ethereum's. The map only chooses claims, so the fault can cost a void at most.

## Cause
A use is *passed* once its cell has a value as of that attempt's position or later. Changes are then no longer passed on to it.
When the leader rejects a whole request, the lane doubts the witnesses that came from gateways. It set the position of their values to 0, so that any host's witness would replace them. Passed uses then counted again, with the inputs that they had had long before.
In the seed, the key was the code of a new contract, and the use was that of its deployment.

## Fix
The position goes back only as far as the last passed use (`lastPassed`, in `lane/serial/cell.go`).
To pass the value on to those uses instead would have told the deployment that its contract existed already, and so predicted it wrongly.
A host's witness from before that use now replaces the witness, but not the predicted value. If the gateway's value was false, that costs a void.

## Tests
`TestADoubtedWitnessLeavesEachUseWithTheOutputBeforeIt` scripts the case, and fails without the fix. On the build that first showed the bug, the seed passes with this fix alone.
