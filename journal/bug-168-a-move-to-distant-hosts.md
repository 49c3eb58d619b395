# Bug 168: a move never ended if its hosts were far from the leader

## How it showed
A tester of the core's promises suspected it from the code, and a developer of the hosts showed it on real processes. With a round trip of 320 ms from the leader, the move of one contract had copied no key after a minute.
With 160 ms, neither had that of a range with a hundred contracts. The leader logged "a move is held up" every five seconds. `--rtt` allows only 20 ms, so no test had met it.

## Cause
- Before each page the leader waits until the new group is within 300 ms of the log's end. It counted the round trips of its own question as lag.
- It fetched the code of a page's 32 contracts one after another. By then the page's witnesses were too old, or its five seconds were over.

## Fix
After a slow answer the leader asks again, which now takes only a round trip, and allows for two of those. It fetches a page's code all at once. Both are in `sequencer/mover`.

## Test
`TestAMoveEndsThoughItsHostsAreFarFromTheLeader`, in `lab/cases/hosts`, has both cases.

## Cost
A new group that answers every call slowly may be further behind at the switch, by twice that delay. A page still has to reach the log within the two seconds for which a witness is good, so hosts must be within about 0.4 s of the leader.
That limit is by reckoning, and was not measured.

## Review
A tester moved 70 contracts on real processes while eight clients wrote to them. After a second, one host of the old group was killed and one of the new was paused.
With round trips of 320, 400 and 600 ms from the leader the move ended after 6, 8 and 27 s, and each contract's count was that of its receipts. So the limit above is on the safe side.

## Hosts that are a second away
All of a page's calls shared 5 s, and its witnesses were as of a position from before the wait for the new group.

**Fix.** Each call has its own 5 s. The position is taken after that wait, and a page that took over a second with its code is read again, so its witnesses are about one round trip old.

**Tests.** `TestAMoveEndsHoweverFarItsHostsAre` has lost its mark. It now waits for the move's end, where it slept for 10 s. On real processes, one contract was moved under load with a round trip of 1.2 s, in one run of 61 s with the network's start.

**Still open.** The rules take no witness that is over 2 to 4 s old, which bounds the round trip. And one sequencer must reach both groups: `TestAMoveEndsThoughNoSequencerReachesBothGroups` is expected to fail. No fix was tried for these.
