# Bug 503: a lane that is cut off from the hosts stays named

**It is open.** It is a wait.

## How it showed
The check's scenario `lanes` broke L3 with seeds 83, 4402 and 7301, with waits of 3.7 to 4.5 s. The first two were put down to the machine.
A developer traced the third. As with seed 83, the lane was cut off from the hosts. The log then grew twice as fast as transactions came, and the run had 2,234 void attempts, where about 200 are usual.

## Cause
The sequencers still hear that lane, so they go on naming it. Each gateway then turns to its own lane for 8 s, by the fix of [bug 40](bug-40-a-lane-that-has-lost-some-links.md). So there are as many lanes as gateways, and they spoil each other's chains.

## Fix
None was tried. A lane that hears no group could tell the sequencers, as [one that keeps stopping](bug-244-a-lane-that-keeps-stopping.md) does, so that they name one gateway.

## Test
`TestOneLaneTakesOverFromOneThatHearsNoHost`, in `gateway/txpool`, is expected to fail. On its fake clock, 1,600 mints through three gateways have 1,784 void attempts, and wait for up to 1.7 s.
