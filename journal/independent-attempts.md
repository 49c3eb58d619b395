# A gateway's attempt never waits for another node's

## The problem

At 64 groups and 25,000 tx/s of `hot-pool`, the same build either carried everything, or fell to 20,208 a second and stayed there. In the bad state an attempt took 460 ms from its position to its outcome,
and 234 time-outs fired each second. No core was full.

A trace of what each unfinished attempt waited for showed chains that went to and fro. A sender's swap went through the lane. Its next transfer went straight to the log from a gateway, and so depended on the swap's
verdict. The lane's next attempt depended on a key that the transfer wrote. Each change of node costs a settlement and a question, or two round trips through the log. Once those chains
were long, every new attempt joined one.

## The options

| Option | Why not, or what it gave |
|---|---|
| Send everything through the lane | One core would limit plain transfers |
| Have nodes ask each other for outcomes | Each change of node still costs a round trip, and each node would depend on all others being alive |
| Let the sequencer turn down a gateway's attempt that would depend on an unsettled one | Chosen |

A gateway marks its submission as independent. If the log would name an unsettled writer or a previous attempt for it, the sequencer answers `Dependent`, and gives it no position. The gateway then hands it to the lane.
So only the lane builds chains, and whatever it waits for from outside is one step deep.

Between 300 and 600 submissions a second are turned down so, of 25,000. The bad state has not been seen since.
