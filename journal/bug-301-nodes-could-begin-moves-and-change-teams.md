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
