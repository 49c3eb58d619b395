# Work that an overload adds

Each of these made a slow network slower. [Resends at other gateways](resends-at-other-gateways.md) has the largest. Figures are of the scripted network in `gateway/txpool`, unless they say otherwise.

## Bug 366: a group's window
On separate machines `peak` stopped at 40,000 tx/s with no loop full. A gateway had 13,000 transactions waiting at the window of the stablecoin's group, and 90,000 behind their nonces. There were two mistakes:
- When entries had waited for too long, the window was cut to a share of what was *still* in flight. After a jump of progress that is nearly nothing.
- The wait included the log's way to the runner, and the runner's word to the host that was asked. Once that took over 200 ms, the window shrank without end.

With hosts that get the log 400 ms late and run it in no time, calls at 500 a second waited until they were refused. A host now also says how much of the log it has. If most of its lag is there, 600 ms of it do not count, and no call of that test waits for 50 ms.
We did not raise the target for all lag: [400 ms had failed](one-kind-of-admission.md#what-failed).

## A backlog sent everything to the lane
A sender's transactions went to the lane whenever three were waiting, since a link costs no round trip there. Behind an overloaded lane that is true of most senders.
While over 64 of a client's senders wait for credit, a chain now goes there only if its nonces came faster than round trips could take them. With a third of the calls on a hot key, at twice the ceiling:

| Of 22,800 calls | Before | Now |
|---|---|---|
| Offers to the named lane; 7,600 need it | 15,159 | 8,642 |
| Returned | 1,364 | 78 |
| Runs at gateways | 40,952 | 35,867 |

## A full room refused at random
With cores to spare, a gateway checked all that came, and filled its room with nonces that could not run. It then refused the newest after a second, and the oldest after 15 s: 229,000 of 1.9 million on separate machines.

| Option | |
|---|---|
| Check nothing more of a client once any of its windows is shut | One overloaded contract would hold up all that client's calls. Not built |
| Do so once a quarter of its room is taken, many of its senders wait at windows, and they have later nonces | [Built](patches/inbox-behind-windows.patch), and taken out in the review, since it broke the promise L4 |
| **Go on refusing what has no room** | Taken. The documents say so, and the refusals say "try again" |

| With little room | Checking nothing more | Refusing |
|---|---|---|
| Refusals in the test above, of 22,800 calls | 0 | 359 |
| The longest wait of the same client's quiet calls, beside an overload of 2 s | 1,229 ms | 8 ms |

Those refusals cost the test no time, and 0.6% more runs. The two were not compared on real processes. The runs on separate machines that ended the collapse had the patch.
To have both, a checked transaction would have to wait for its nonce as compactly as an unchecked one waits in the inbox. That is not built.

## A slow finisher brought the hosts down
At 400 groups a lane's finisher fell behind. Each gateway adopted 6,150 of its attempts, and asked hosts for 9,000 outcomes at once. [The hosts never recovered.](hosts-without-settlements.md)
- A gateway now adopts only a live node's 64 oldest unsettled attempts at a time. To adopt none would strand those of a node that has restarted.
- Questions about dropped attempts go oldest first, 16 at a time, and more as answers come. With a stuck finisher, 1,000 calls now bring 64 questions in 8 s.
- Parked transactions were run again at 1,000 a second *for each* suspected group: a gateway made 390,000 runs for 106,000 sends. That is now the rate for all groups together. We found that by reading, and did not measure it.

## Polling a slow lane
We ran the scenario `history` on three starved cores, and counted why offers were made. Of 30,034, the lane returned 16,887 because it had the same nonce from another gateway. Each such copy was run and offered again every 320 ms.
It now waits 1,280 ms from its second try on. And a lane's silence no longer has all offers repeated every 400 ms. `history` and `lanes` then passed with seed 4601, but on five cores, so the runs do not compare.
With about one and a half cores, `outage-and-more` still broke its bounds on waits: the sequencers named another lane about 30 times, and each time all offers were made again. It also broke E2, after polls of a filter had timed out. That was not traced. On five cores it broke only P5, with two waits of just over 5 s.

**What failed:** rests of up to 5 s. A copy that came back after its nonce was taken had no news to wait for, and sat out the whole rest.

## A backlog took its client's cores
After a group's return, the backlog and the new calls had equal shares of the cores. A load of 70% of the ceiling needs more than that: on 32 cores the other calls' p99 was 29 ms in a pause of 10 s, and 1,129 ms after it.
The backlog now gets one part for each eight. A new call's longest wait fell from 140 ms to 6 in the test, and the backlog took longer.
On seven busy cores, single runs had a p99 of 3,453 and 2,179 ms before, and 872 with a first version of this. **The target of 150 ms is not met there,** since a backlog fills every other queue of a full machine too.

## Gateways left a lane that was only behind
On separate machines `peak` fell to about 200 tx/s for 80 s. All nine gateways had turned from the live lane to their own lanes, with 26,000 offers each, and the ten lanes voided each other's attempts.
Two rules can do that to a lane that works. Each now has a test that failed before. The counts of that run do not say which rule fired.
- Hosts had two outcomes long before the lane. That now counts only if the lane has ended nothing for this gateway in 2 s.
- The lane called *some* group absent for 1.2 s, which is likely among 400 groups. It must now be the same group.

The last 137 sends of that run waited for 14 s on an idle network. We did not find why.

## Not built: one gateway for each sender
Nonces and resends would meet in one pool. But a sender is known only after its signature check, and the busiest Zipf user has a large share of all traffic. Every call would pay a round trip, and a paused owner would hold up calls that it was never sent.
Nor would it close bug 150, whose nonce only the paused gateway has seen. This was only reasoned.

## Review
- **The new rule for a full room broke L4,** and is [taken out](#a-full-room-refused-at-random). No test had shown that, since each flooded one contract, and such a streak lets other calls pass. Our first test passed for the same reason. `TestAClientsQuietCallsPassItsSendersBacklogs` mixes its calls.
  With little room, `TestAnOverloadedLaneGetsLittleThatCouldDoWithoutIt` had demanded no refusals, which pinned that rule. It now allows 4%, and its other demands are the same.
- **Copies that were answered 5.0 s after their originals** fit the rests of 5.12 s above. In the record they end within 0.13 s of each other, and one more ends after the rest before that, of 1.28 s. The mend had no test, and now has one.
- **The two waits that broke P5** were mints, just after a group had restarted on a busy machine. A heavy call of the same contract took 3.8 s then. Nearly all mints waited until it had ended, while calls of quiet keys took 50 ms. We did not find why the heavy call took so long. The scenario passed with seed 4701.
- **Only read:** the bounds on adoption and on questions, and the group's window. A group that is down can't fill either bound, since other hosts recompute its entries.
