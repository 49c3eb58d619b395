# Bug 88: a lane used a removed gateway's false witness for others' transactions

## How it showed
A tester of the fix of [bug 22](bug-22-an-old-list-of-nodes.md) cut a lane off from the log, removed a gateway, and made the lane an offer with that gateway's certificate. It had a witness which said that a contract has another's code.
Once the lane was back, the leader turned that offer down. But honest calls of the contract ran the other code, and got receipts for it, in three runs of three.

## Cause
An offer's witnesses go into the lane's map, and serve every later attempt that uses those keys. A request named only the gateways that had checked its signatures.

## Fix
Each key in the map remembers which gateway its witness came from, and an attempt names those too. So the leader takes nothing that rests on a removed gateway's word.
When it rejects a request, the lane doubts those witnesses, and replaces each with the next that a gateway offers or a host gives.

## Tests
`TestAWitnessThatALaneTookFromARemovedGatewayIsNeverUsed`, in `lab/cases/reads`.

## Cost
One small allocation for each attempt. After a gateway is removed, a lane that still uses its witnesses has some requests rejected, which costs their transactions about 0.1 s. That was not measured. No format or message changed.

## Review
A tester who had not written the fix read how a false witness could outlast its voucher's name: through a cell's base value, a witness that replaces it, a fetch that fails, and the cache. An attempt takes its witnesses and their vouchers in one step, and a replaced witness has the chain repaired. Nothing was found, and nothing was run but the fix's test.
