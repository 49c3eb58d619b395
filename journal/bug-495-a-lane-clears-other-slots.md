# Bug 495: on a busy contract, another team's state still makes room

**Open.** A tester of quotas found it.

## How it showed
A queue's oldest 40 entries filled a team's quota of 4,000 bytes, and the rest were another team's. It sent 100 calls at once, each of which dropped 40 entries and added 40. It ended with up to 244,000 bytes.
The bound of a tenth and 1 MiB over the quota held.

## Cause
The gateway predicts every call on the same head of the queue, which is the team's own. The lane is told only the net bytes that were admitted, and its runs clear other slots.

## What was considered
Neither was built. An offer could name the keys whose clearing it needs, which changes a message. Or a slot could make room for one transaction at a time, with a new question to the hosts for each prediction.
But then an honest team at its quota would never get into a queue whose head moves faster than the hosts answer.

`TestOneSlotMakesRoomForOneTransaction`, in `gateway/quota`, is expected to fail.
