# Bugs 752 to 754: a client's own transactions compete for the last of a quota

A model found these when it tested the fixes of bugs [495](bug-495-a-lane-clears-other-slots.md) and [618](bug-617-a-forgotten-delegation.md). They need no fault. All times are from crowded cores, and the fourth release refused such transactions sooner.

## 754, fixed: a later nonce took the room of a postponed one

A team was at its quota of state. One sender sent 100 calls, each of which dropped the oldest entry of a queue and added one. After 45 s, 65 and 67 had run. With room to spare all took 43 ms.

**Cause.** A postponed job held up its later nonces only while it rested. When it woke, so did they, and one of them could take the room first, which it could not use.

**Fix.** It holds them back until it has been sent. The 100 calls then took 3.7 s, at the pace of bug 753. The cost is that a postponed job's successor starts one run later.

**Test.** `TestALaterNonceLeavesTheQuotaToAPostponedOne`, in `internal/gateway/txpool`. A first version passed without the fix: its heavy run put the whole client in the slow class, which has one core.

## 752, open: later nonces hold a voucher

A sender had a voucher for 10 payments and sent 14. In 12 of 30 rounds the tenth took 2.6 to 4 s. With 200 of 400 the last took 1.5, 7 and 12 s, and with 200 of 200 under 0.2 s. All that the voucher covered ran. Meanwhile `weft_status` blames earlier transactions that have ended.

**Cause.** The voucher's gas goes to whichever nonce asks first. The earliest rests until the later ones come back from the lane.

**Tried.** The rule of 754, for any refusal of the quota. That left 7 rounds of 30, and 1.6 to 3.6 s for 200 of 400, so it was dropped. A nonce should probably get a voucher only if that also has room for the earlier ones.

**Test.** `TestAVoucherGoesToItsSendersEarliestNonce`, in `internal/gateway/quota`.

## 753, open: at its quota a team gets about 18 calls a second on one queue

Of 600 senders' calls, at 60 a second, 50 were refused as too many, after up to 25 s. With room to spare the worst wait was 19 ms.

**Cause.** That is the price of 495's fix: calls that are predicted on the same head go one at a time, since the next entry may be another team's.

**Not tried.** A slot could be freed when its transaction ends, and not when the accounts have it. But each call would still wait for the last one's outcome. To run them together, an offer must name the keys whose clearing it needs, which changes a message.

**Test.** `TestATeamAtItsQuotaSendsABurstToItsOwnQueue`, in `internal/gateway/quota`. It shows the one at a time, and not the rate.
