# Bug 503: a lane that is cut off from the hosts stayed named

**Fixed.** It was a wait.

## How it showed
The check's scenario `lanes` broke L3 with seeds 83, 4402 and 7301, with waits of 3.7 to 4.5 s. The first two were put down to the machine.
A developer traced the third. As with seed 83, the lane was cut off from the hosts. The log then grew twice as fast as transactions came, and the run had 2,234 void attempts, where about 200 are usual.

## Cause
The sequencers still hear that lane, so they go on naming it. Each gateway then turns to its own lane for 8 s, by the fix of [bug 40](bug-40-a-lane-that-has-lost-some-links.md). So there are as many lanes as gateways, and they spoil each other's chains.

## Fix
A gateway that passes a lane tells the sequencers. Once two have passed the same one within 8 s, that lane is *shunned* for 8 s: it is not named, and has [no share](several-lanes.md).
This covers every reason for passing a lane, such as lost reports, and not only lost hosts. One gateway is not enough, since a sick one would condemn each lane in turn.

The gateways needed 1.2 s to be sure, because [a healthy lane also suspects a group now and then](bug-185-a-healthy-lane-is-passed.md). So a lane now says, with what it returns, if no witness at all has come for 0.6 s.
A gateway that hears the group then passes it at once. We did not let the lane tell the sequencers that itself: it can't tell its own fault from the group's.

A lane that had only just been given a share still cost 2.6 s. It waited for code, and so had asked for no witness. A wait for code now asks for one.

| 1,600 mints through three gateways, on the fake clock | Void attempts | Longest wait |
|---|---|---|
| Before | 1,784 | 1.7 s |
| Now | 1 | 0.9 s |

**Cost:** while the cut lasts, the lane is tried again after every 8 s, and its calls then wait for about a second.

## Tests
`TestOneLaneTakesOverFromOneThatHearsNoHost`, `TestALaneThatFailsLosesItsShareAndDelaysNoOther` and `TestALaneThatHearsNoHostLosesItsFirstShare`, in `gateway/txpool`.
`TestALaneThatTwoGatewaysHavePassedIsShunnedForAWhile`, in `sequencer/order`.
