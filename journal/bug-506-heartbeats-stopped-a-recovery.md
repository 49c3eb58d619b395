# Bug 506: a lost heartbeat stopped an honest recovery

**Fixed.** A developer found it, by running the first cases of all fixed bugs again on a busy machine. A tester of recoveries found it too, on an idle network.

## How it showed
A survivor's Raft log was damaged, and its archive had every transaction. `weft recover` still said "saved transactions would be lost", and asked for `--until-gap`.
The case of [bug 436](bug-436-a-bad-sector-failed-a-recovery.md) and its control failed in 11 runs of 12.

## Cause
Since [bug 414](bug-414-damage-is-taken-for-the-logs-end.md), a Raft log notes the last batch that may have a request, and a recovery must reach it. But each gateway sends an empty request every 100 ms, to say that it lives.
So nearly every batch counted, and a busy sequencer's archive is a batch or two behind its Raft log when it stops.

## Fix
Only transactions, moves and changes of teams count (`protocol.IsIrreplaceable`). A recovery computes settlements again, and filters end with their log.
The check skips over the encoded fields up to the first transaction, since decoding each record would delay its write. Its cost was not measured.

## Tests
`TestALostHeartbeatStopsNoRecovery` fails without the fix. `TestOnlyTransactionsMovesAndTeamsAreIrreplaceable` fails if a field moves. The first case and its control then passed 12 runs of 12.
