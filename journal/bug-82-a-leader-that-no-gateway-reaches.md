# Bug 82: a leader that reached the other sequencers, but no gateway, kept the lead

## How it showed
A tester of the core cut the leader off from everything but the other sequencers. Every send and every read at `latest` waited for the whole 30 s of the cut, beside two healthy sequencers that all gateways reached.

## Cause
Raft keeps a leader for as long as its peers hear it, followers forward nothing, and a leader handed over only for its disk.

## Fix
Each gateway hails every sequencer four times a second, and says whether it has heard that one's answers, so a link that works only one way does not count. Sequencers tell each other
how many gateways reach them. A leader hands over once a healthy follower has been reached by more for a second. One that hands over for its disk prefers such a follower too.
The count does not depend on who leads, so the lead can't go back and forth.

## Tests
`TestTheLeadGoesWhereMostGatewaysReach`, and the tester's scenario with real processes. In that, the longest wait was now 3.6 s, in one run on a very busy machine.

## Cost
Four small calls a second from each gateway to each sequencer, and a number in each message between sequencers; not measured.
If each sequencer has lost another gateway, one of those stays cut off, and [says so](bug-80-a-gateway-is-ready-without-a-log.md).

## Attempts that failed
Followers could have counted the gateways that ask them who leads. But gateways do that whenever the leader takes 100 ms, so an overload would have caused elections.

## Review
With real processes, ten clients sent transactions of 100 KB through one gateway for 22 s, while the two others were paused and killed in turn. The lead never moved.
By reading: an heir that reaches no quorum costs an election every second or two, until a leader is elected that it does not reach. That was not tried.
