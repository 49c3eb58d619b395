# Bug 509: a drop missed an archive host that was added while it ran

## How it showed
A tester found it by reading. In a test, an archive host was added while the command had another read its store. History was dropped, so the new host could never be built.

## Cause
The command fetched the list of nodes once, at its start. To read the backups and the archives through can take hours.

## Fix
It fetches the list again just before it deletes anything, and refuses if there is a new archive host. One that is added after that is added to a network that has dropped its history.

## Test and cost
`TestADropStopsForAnArchiveHostThatIsAddedMeanwhile` fails without the fix, which costs one call.
