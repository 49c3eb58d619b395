# Bug 552: after a recovery's folder was lost, a second recovery takes nothing from late survivors

**Open, but no longer silent.** It is what the fix of [bug 544](bug-544-a-lost-recovery-kept-the-bucket.md) left. It loses saved transactions, and breaks the promise that a recovery keeps all that a surviving sequencer has.

## How it shows
1. A recovery ends the old log in an open block. It seals that block into history's bucket, under the new log's name.
2. Its `--from` folder is lost before any node has started.
3. A sequencer's folder with more of the old log turns up, and is given to a second recovery.

In one run the survivor had position 571, and the second recovery ended at 469. It called 469 confirmed, and also gave it as the furthest that it knew. Only a warning about the teams' accounts named 571. `--first-recovery` made no difference.
The survivor's folder is only read, so it still has those transactions.

## Cause
Only the lost folder said in which block the new log begins. `logsThatRan` (`ops/recovery/identify.go`) takes any segment with a log's name as a sign that this log ran. The plan then ends that log, and survivors of the one before it count only for the teams.

## Options
Only the last is built, in a narrow form (`checkLateSurvivors`). It asks if no node of the recovered log is among the survivors, and a survivor of an earlier log goes beyond the plan's end.
`TestASecondRecoveryLeavesOutALateSurvivorOnlyOnTheOperatorsWord` fails without it, ending at 468 of 568. The marked test now expects that question, and not the short log.

| Option | |
|---|---|
| Let `--first-recovery` discard any log that a recovery has made | One wrong flag would then lose a log that ran for months, although its segments are in plain sight |
| Have a recovery note its first block in the store, beside its label | `hasRun` could then judge as it does with the folder. This is the likely fix. The try's segments must count as a try's too, since they may have what no survivor has any more |
| Ask whenever a survivor of an earlier log has more than the lineage gives that log | It ends the silence, but an answer would need the note too |

A shared folder takes the same path in the code, but was not tried.

## Test
`TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost`, which is expected to fail. It did in 25 of 25 runs, but may pass if the first recovery ends just where a block does.
