# Bug 467: a network's first key was ignored for a WebSocket's whole life

**Fixed.** A tester of teams found it.

## How it showed
A gateway was paused while the first team was added, and a WebSocket was opened with that team's key. `anonymous` paid for its transactions, and the key's revocation did not close it.

## Cause
A network without teams ignores keys, and a socket is identified only once.

## Fix
When a gateway hears of the first team, it closes the sockets whose keys it has ignored, with "try again later". Until then such a client is still anonymous, and `weft team add` names that gateway.
A socket with a made-up key is now closed too, as its HTTP requests were refused already.

`TestASocketWhoseKeyWasIgnoredEndsWithTheFirstTeam` fails without the fix.
