# Bug 93: after a large move, nobody could read that part of the log

## How it showed
The tester of the core moved a contract with 1.4 million slots on a quiet network. Afterwards `weft verify` failed with "a message is over the limit". A relay, a history node
or a sequencer that had missed the move never caught up, and a host of the old group that replayed the log exited at every start.

## Cause
Pages of the log are cut by an estimate of each entry's size. That left out the keys that a move drops, 4,096 to a step. So all those steps went into one page,
which was larger than a frame, and the same page was asked for again and again. A host's bound on its backlog had an estimate of its own, with the same omission.

## Fix
There is one estimate, `Entry.Size`, beside the type, and it counts every list in an entry. Relays cut their pages and their memory by it, and hosts their backlog.

The other pages and queues were read for the same omission. Those of results, settlements, history's records and requests to the sequencer go by the encoded size.
What a relay adds to a page for a host, the settlements and known outputs, is bounded by the page's claims.

## Tests
`TestPagesEndWhateverMakesEntriesLarge`, in `internal/relay/logstore`. With real processes, `TestTheLogOfALargeMoveCanBeReadAgain`, in `lab/cases/disks`.
The tester's longer case, in which a relay, a history node and a sequencer catch up across the move, passed once too. It is not kept, since they read the same pages as `weft verify`.

## Cost
None in formats. A page now holds four such steps.

## Review

Held. The test on real processes passed again. Every list in an entry and in a batch was compared with the estimate, and so was each caller that the larger estimate could now refuse:
the console asks for one entry, and a host only for writers of keys, which a step that drops keys is not.
