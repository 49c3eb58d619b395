# Bug 418: replacing a history disk by the manual deleted the only good copy

**Fixed.** A tester of operators' slips found it.

## How it showed
One of two history nodes had a flipped bit in an old segment. After a restart both were ready, and status was content. The other's disk was replaced, and ten blocks were gone for good.

## Cause
The manual's only check was `weft status`, which tells of damage that has been found. A node's first scrub began five minutes after its start. `weft node remove` has the other copy read, but a disk is replaced without any command.

## Fix
- `weft node check NAME` makes the checks of a removal, and removes nothing. It is now part of replacing a disk.
- A node with its own store reads it at full speed as it starts, and is not ready meanwhile, for up to 10 s. Then it goes on at the scrub's pace.

| Option | |
|---|---|
| Be ready only after a whole pass | A store grows by up to 800 GB a day, so each restart of a rolling upgrade would take days. Damage that came after the pass would still be missed |
| Show the time of the last pass in status | That says nothing of the present |

So the start finds damage by itself only in a small store. For a large one, or for damage since the last pass, only the command does.

## Cost
A history node with its own store is ready up to 12 s later.

## Test
`TestAHistoryDiskIsReplacedOnlyBesideACopyThatHasBeenRead` fails without the fix.
