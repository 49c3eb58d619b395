# Bug 434: filters that fell behind together never caught up

## How it showed
A tester of clients polled 400 filters side by side, 500,000 logs behind. Each poll alone took 0.1 s. After 110 s none had given its event.

## Cause
A client's searches share its turns page by page, so all the polls were late. A late poll forgot how far it had searched.

## Fix
A poll that was slow, or whose client has left, keeps how far it has searched each group and history, with the matches so far (`chain/progress.go`). The next poll of that filter at that gateway goes on from there.
To move the filter's cursor instead would help only up to its first match.

## Test
`TestAPollThatIsTooLateKeepsWhatItHasSearched`, in `gateway/chain`, fails without the fix.

## Cost
None in formats or memory: it shares the 32 MiB that a gateway keeps for the polls of a group that is down. Filters whose matches together exceed that push each other out, and search again.
