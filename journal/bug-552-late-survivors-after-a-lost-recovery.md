# Bug 552: after a recovery's folder was lost, a second recovery takes nothing from late survivors

**Fixed,** unless version 4 made the lost recovery. It is what the fix of [bug 544](bug-544-a-lost-recovery-kept-the-bucket.md) left. It lost saved transactions, and broke the promise that a recovery keeps all that a surviving sequencer has.

## How it shows
1. A recovery ends the old log in an open block. It seals that block into history's bucket, under the new log's name.
2. Its `--from` folder is lost before any node has started.
3. A sequencer's folder with more of the old log turns up, and is given to a second recovery.

In one run the survivor had position 571, and the second recovery ended at 469. It called 469 confirmed, and also gave it as the furthest that it knew. Only a warning about the teams' accounts named 571. `--first-recovery` made no difference.
The survivor's folder is only read, so it still has those transactions.

## Cause
Only the lost folder said in which block the new log begins. `logsThatRan` (`ops/recovery/identify.go`) takes any segment with a log's name as a sign that this log ran. The plan then ends that log, and survivors of the one before it count only for the teams.

## Options
Version 4 had only the last, in a narrow form (`checkLateSurvivors`). It asks if no node of the recovered log is among the survivors, and a survivor of an earlier log goes beyond the plan's end.
`TestASecondRecoveryLeavesOutALateSurvivorOnlyOnTheOperatorsWord` fails without it, ending at 468 of 568.

| Option | |
|---|---|
| Let `--first-recovery` discard any log that a recovery has made | One wrong flag would then lose a log that ran for months, although its segments are in plain sight |
| Have a recovery note its first block in the store, beside its label | `hasRun` could then judge as it does with the folder. Taken. The try's segments must count as a try's too, since they may have what no survivor has any more |
| Ask whenever a survivor of an earlier log has more than the lineage gives that log | It ends the silence, but an answer would need the note too |

A shared folder takes the same path in the code, but was not tried.

## Fix
A recovery writes the new log's whole identity, with its checksum, to `recovered/LOG` in each store that it takes over, before the label. It is not under `network/`, where version 4 [would misread it](bug-602-an-uploads-label-was-read-as-a-log.md); that version lists no other directory than its own.
A second recovery without the folder takes that note, and from there is an ordinary repeat. The first block alone would not have done: a repeat also needs the log before, and the tries between.

The folder also said whether a sequencer had been restored from the first try. So without `--first-recovery`, the second assumes that one was, and calls nothing after the first one's end confirmed.
It costs one small object. A store without a note gets the old question, since nothing there tells a recovery's segments from those of a log that ran for a moment.

## Tests
`TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost`, which failed in 25 of 25 runs before, and `TestALateSurvivorIsConfirmedOnlyOnTheOperatorsWordAfterALostRecovery`. The test of the old question now deletes the note first.
