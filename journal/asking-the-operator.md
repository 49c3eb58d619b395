# Asking the operator

## The problem
Nine open bugs had one shape. A wrong case looks just like an honest one, so the code took the honest reading, and each fix narrowed the wrong case with one more guess: lists beside the cluster file, 3 s of listening, a search for flipped bits, trials of two quotas.
Their pages all argued that no fix could exist. They had left out a third choice, which `weft time confirm` already took: stop, say what is unknown, and take one command.

## The design
A role calls `Env.Ask` with a topic and three texts: what it can't tell, what a wrong yes costs, and what else would settle it (`platform/node/question.go`). It holds back its own work, goes on looking for evidence, and withdraws the question once it has either.

| Choice | Why | Turned down |
|---|---|---|
| The question lives in the asking node's memory | It must work with no leader, and for a node whose disk is the very thing in doubt | A record in the log; a file in the folder, which a copy of the disk would bring back |
| A random ID for each asking of each text | An answer can't count for a later question, or after a restart | A command for each topic, or `--all`, which a script would run blindly |
| Only "yes" | Each "no" is a repair, which the question names | |
| Questions travel in the reply to `Health` | Status, the console and the command need no new call, and the third release skips the field | |
| The answer carries the operator's time | The question about the clocks keeps its check, so `weft time confirm` needs no ID and no call of its own | |
| The alert waits a minute | After a loss of power a question is often open for the seconds in which other nodes start | To delay the question itself, which would hide the wait |

`weft dev` answers the sequencers' topics, by the same call. It leaves the question about the log's end open for 10 s, so that its other nodes can speak first.

## What it costs
A network with one sequencer needs a person after a reboot, and so does one without NTP after a loss of power. With three sequencers and NTP, an outage of under an hour needs nobody: `TestAPowerLossOfUnderAnHourNeedsNoPerson`, and the scenario `blackouts`.

One run of `blackouts` broke P5 by waits of 5.1 s, while its cores also built and loaded two other networks. The same seed passed on cores of its own.

Tests must not depend on whether their machine runs NTP, so the rigs declare the clocks synchronised unless a test says otherwise. They also answer a lone sequencer's question, since in most tests every start is like a reboot. `Unattended` turns that off.

The rules are in the pages of bugs [4](bug-04-an-old-disk-leads-a-second-log.md#a-lone-voter-asks), [96](bug-96-a-log-goes-on-unheard.md#history-must-answer), [175](bug-175-most-clocks-ahead.md#the-kernel-knows), [400](bug-400-a-quota-in-no-record.md#the-operator-is-asked) and [414](bug-414-damage-is-taken-for-the-logs-end.md#a-log-without-a-watermark-is-in-doubt).
