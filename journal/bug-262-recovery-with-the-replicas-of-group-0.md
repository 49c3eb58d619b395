# Bug 262: `weft recover --machines` gave every group as many hosts as group 0

## How it showed
A tester suspected it, and a test showed it: groups of 2, 3 and 1 hosts came back with 2 each.

## Cause
The layout was made from a shape, which has one count of replicas.

## Fix
`deploy.PlaceAgain` counts each group. One that has only archive hosts gets one ordinary host.

## Tests
`TestARecoveryOnOtherMachinesKeepsEachGroupsReplicas` fails without the fix.

## Cost
The list needs as many machines for hosts as the largest group has.

## Review
A tester added a third host to one of two groups of a real network, took a backup, and recovered it for other machines. The new cluster file had two hosts and three. That network was not started, and archive hosts were only read about in the code. The test fails with the fix taken out.
