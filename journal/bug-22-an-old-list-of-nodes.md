# Bug 22: a node kept an old list of nodes while its first relay was cut off

## How it showed
One relay was cut off from the sequencers. Gateways that preferred it never heard of a new group: `eth_getLogs`, filters and subscriptions left out its events,
with no error. The lane never heard that a gateway had been removed, and that gateway's certificate spent another account's funds.

## Cause
A node asked only its first relay for the list, for as long as that answered. Nothing tied the list to the log that the node read or wrote.

## Fix
A roster has a *revision*, which counts changes of nodes and of quarantines.

- **Reads.** The leader's answer to `Latest` has its revision. A node that is behind fetches the leader's roster before it gives that head to anybody, as it does for placements.
- **Writes.** Every request of a gateway or lane says its revision, and the leader turns down one that is behind with `Outdated`. The node fetches the roster and sends it again.
- **What a lane has taken already.** That alone would let through an offer that the lane took before it had the new list. So the request also names the gateways
  whose word it rests on, by their certificates, and the leader turns it down unless all are on the list. The lane returns those transactions, and gateways that are left offer theirs again.
- **All other nodes** keep a second question open, at each of their other sources in turn.
- **`weft node remove`** and `replace` wait up to 3 s, and name the nodes that have not confirmed.
- A sequencer that does not lead no longer refuses a move for a group that it has not heard of.

A node that can reach no source that follows the log still can't hear of a change. It puts nothing in the log meanwhile, and the command names it.

## Tests
- `TestTheLeaderTakesNothingThatRestsOnAnOldList`, in `internal/sequencer`.
- `TestASourceThatIsBehindHidesNoChange`, in `internal/platform/node`.
- `TestAnOfferThatALaneTookFromARemovedGatewayNeverRuns`, with real processes, in `lab/cases/reads`.
- `TestGetLogsCoversAGroupThatWasAdded` and `TestARemovedGatewayCannotSpendOthersFunds` first showed the bug.

## Cost
- Protocol: `Head.Roster`, `SubmitRequest.Trust`, the method `LatestRoster` and the code `Outdated`. `Head` is in snapshots and ledgers, so those formats changed too.
- Each node makes one more call every 5 s, and in time has a connection to every relay and sequencer.
- After a change of the list, a gateway or lane may lose two round trips once. A request with a removed gateway's transaction costs the others in it about 0.1 s.
- A removal takes 3 s longer if a node is down.

None of this was measured.

## Review
A tester who had not written the fix followed each part of the issue through the code: reads, the leader's check of revision and vouchers, the second source, and the command's list of nodes. All are there, and in nodes.md.
A revision is the sum of two counts, which is sound because both only grow along one log. The lane takes a gateway's name from its certificate, and not from the request. The tests that first showed the bug lost only their marks.

One hole was found, on real processes. A lane that has yet to hear of a removal also takes *witnesses* from that certificate: see [bug 88](bug-88-a-removed-gateways-witness.md).
