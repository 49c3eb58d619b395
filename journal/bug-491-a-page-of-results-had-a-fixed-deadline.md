# Bug 491: a page of results had a fixed deadline

## How it showed
The tester who found [bug 479](bug-479-a-relay-on-a-narrow-line.md) read it in the code. A test then showed it.

## Cause
A page of a replica's results has up to 2 MiB, and had to come within 5 s. With four under way, that takes 13 Mbit/s. On a narrower line each page was thrown away, and asked for again. A page from history had 10 s.

## Fix
Both calls now go on for as long as bytes arrive, as a snapshot's chunks do.

## Test
`TestAPageOfResultsMayTakeAsLongAsItsLineNeeds` fails without the fix. The call to history has no test of its own, and neither was tried on real processes.

## Cost
A source that stops in the middle of a page is left after up to twice the time.

## A hung call that other answers kept alive
A tester read that the call to history counted every byte from that node. So a host that also fetched outcomes or code there never left a replay that hung. The call now has a connection of its own, as a replica's pages have, which costs a handshake for each page.
`TestOtherAnswersDoNotKeepAHungReplayAlive` fails without that. It was not tried on real processes.
