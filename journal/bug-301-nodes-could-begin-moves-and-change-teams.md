# Bug 301: a node's certificate could begin a move, and a gateway's or lane's could change teams

## How it showed
A tester called `Move` with a sequencer's certificate and no page, and the request was accepted. A developer then began and cancelled a move that way.
The same cause was elsewhere too: a gateway or a lane could put a move, or a change of a team, in a `Submit`. All of that breaks promise X2. It takes a node's key, and no node's own code does it.

## Cause
Roles are checked for each method, and these two methods carry more than one kind of request. Sequencers need `Move` for the pages that they drive.
`SubmitRequest` is also the form in which the log holds the operator's commands, and only a comment said that those don't come from a gateway.

## Fix
`Move` denies all but plain pages to anybody but the operator. `Submit` denies a request that has a move or a change of a team.

## Tests
`TestOnlyTheOperatorBeginsOrCancelsAMove` and `TestASubmissionCarriesNoCommandOfTheOperator` each fail without the fix.

## Cost
None. A sequencer is still trusted with the pages of a move that the operator began, and as the leader with the log itself.

## Review
A tester saw both tests pass three times, and fail without the fix. Honest use still passed its tests: a move whose leader is cut off from the hosts, a move with kills at each step, a cancelled move, and a team that sponsors its contract.
The rest was only read. No other method that a node may call changes nodes, teams or places, except `ChangeSponsorship`, by which a gateway speaks for a team about that team's own contracts.
Only the operator's tools begin or cancel a move, and sequencers send only pages. A lane can still put a report of usage or a filter's cursor in a `Submit`, though the methods for those admit only gateways. Neither is the operator's alone.
