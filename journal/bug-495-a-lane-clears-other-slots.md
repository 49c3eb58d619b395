# Bug 495: on a busy contract, another team's state still made room

A tester of quotas found it.

## How it showed
A queue's oldest 40 entries filled a team's quota of 4,000 bytes, and the rest were another team's. It sent 100 calls at once, each of which dropped 40 entries and added 40. It ended with up to 244,000 bytes.
The bound of a tenth and 1 MiB over the quota held.

## Cause
The gateway predicts every call on the same head of the queue, which is the team's own. The lane is told only the net bytes that were admitted, and its runs clear other slots.

## What was considered
At first neither was built. An offer could name the keys whose clearing it needs, which changes a message. Or a slot could make room for one transaction at a time, with a new question to the hosts for each prediction.
But then an honest team at its quota would never get into a queue whose head moves faster than the hosts answer.

## The fix
It is the second, without that drawback, and changes no message. It applies only to a transaction that fits in its quota because of what it clears.

- Its slots make room for no other until the accounts have it. Others that are predicted on the same head wait, and are predicted again.
- The hosts' answer about the slots of an earlier prediction still counts, so a team gets into a fast queue. But it counts only until another such transaction of the team is admitted. Without that, each of the 100 would have gone in its turn, on its first answer.

So at each gateway one transaction can still turn out to clear other slots, as any saved transaction can add more than was predicted. The next is judged on the accounts that have it.

**Cost.** A team at its quota enters one queue with one transaction at a time, and clears the very same slot at most twice a second.

**Tests.** `go test ./internal/gateway/quota -run MakesRoomForOne`. The first of those lost only its mark.
