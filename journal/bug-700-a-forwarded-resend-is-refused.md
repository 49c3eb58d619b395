# Bug 700: a gateway refused a transaction that waited in its own pool, and then ran it

**Fixed.** It broke S23. A model that tested clients found it on real processes, in 2 runs of 2.

## How it showed
Thirty sends waited at a gateway for a paused group. That gateway became short of cores, and so forwarded their resends to another, which was full. 28 and 29 of the 30 were told to try again, and all of those ran when the group returned.

## Cause
The gateway that forwards a send asks the *other* gateways about copies before it passes a refusal on. The one that refused asks nobody. So nobody looked in the first gateway's own pool.

## Fix
For a refusal that comes from elsewhere, a gateway first puts the same question, with its [withdrawal](bug-582-hedged-sends-are-never-refused.md#fix), to itself.

Not to forward what the own pool has would also save the second copy. But each forwarded send would then wait for the loop of a gateway that is short of cores.

## Cost
None for a send that is not refused.

## Test
`TestAForwardedResendIsNotRefusedWhileItsOwnGatewayMayRunIt`, in `gateway/submit`.
