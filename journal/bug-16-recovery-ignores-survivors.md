# Bug 16: a recovery lost transactions that survivors held

## How it showed

Only the sequencers lost their disks. After the documented recovery, 20 of 20 receipts were null, although a relay and the history node had had them all.

## Cause

`weft recover` read nothing but segments, and history sealed only full ones.

## Fix

- `weft recover --log FOLDER` reads a copy of each surviving relay's or sequencer's folder, and seals what history lacks, in gaps and after its end, with the writer's own replay (`internal/history/salvage.go`). The chain of hashes must continue history's.
- A crashed sequencer's archive lacks up to 5 s, so its Raft log is applied too (`internal/sequencer/raftstore/remains.go`). Committed batches come from whoever has them, and survivors that differ are an error. After those comes the rest of the best Raft log, as in an election, since a follower hears late that a record is committed.
  A sequencer's teams replace the backup's if they are newer.
- The last block may have gone on elsewhere, and an uncommitted record may have been replaced. So those blocks get the new log's name, and snapshots that reach into them are set aside. A repeated recovery with a better survivor replaces them.
- If a survivor has more than anything leads up to, the recovery fails, unless it is given `--until-gap`.
- Without the flag less is lost too: the writer seals its draft after 2 s of silence, and when its node is stopped gently.

Hosts alone can't help: they keep no signed transactions. A relay that crashed lacks what it had not flushed.

## Tests

- `TestRecoveryKeepsWhatTheSurvivorsHave`, on real processes, without the flag.
- `TestOneSurvivingLogKeepsEveryReceipt`, on real processes with history down: from a relay, and from two sequencers that were killed right after the last receipt.
- `TestACrashedSequencersDiskHasAllThatHistoryLacks`: a loss of power, and the recovery repeated with and without the survivor.
- `TestTheDraftIsSealedWhenTheLogOrTheNodeStops`.

## Cost

A recovery needs disk for a copy of each survivor. A record that was never committed may become part of the new log. History seals each block about 0.3 s later, and a history node may take 2 s longer to stop. None of this was measured.

## Attempts that failed

To seal every ended block on silence would have made a fork worse: it stops the log a few records after it began, and history would then keep the wrong side's last blocks. So the newest four blocks are never sealed.

## Review

Held: the three recoveries in a row of [bug 14's review](bug-14-an-index-of-lost-blocks.md#review), each with history killed first and then all nodes, from two sequencers of three.

Mended:

- **History dropped the newest blocks although it was the only survivor.** That is the usual case, since every relay is in a sequencer unless more are laid out. The writer now saves the batches that it has not sealed, on silence and when it is stopped gently
  (`internal/history/unsealed.go`). A recovery takes them only where no survivor has the next batch, and gives them the new log's name, so they can't make a fork worse.
  With all sequencers wiped under load, 78 and 85 of about 950 receipts were lost before, and 12 and 12 after. History fetches the log only every 50 ms, so some loss remains.
  It costs one small object in the store, and a history node may take 2 s more to stop if its store hangs. `TestARecoveryKeepsWhatHistoryHadNotSealed`, `TestUnsealedBatchesNeverContradictASurvivor`.
- **A survivor whose archive would not open failed the recovery,** even with a whole Raft log beside it, or with other survivors. Now each part that can be read is used, and it is an error only if none can.
  A Raft log may also lead past what another survivor can't read. `TestASurvivorWithADamagedArchiveStillGivesItsRaftLog`, `TestARaftLogLeadsPastWhatAnotherSurvivorCannotRead`.
  Then a bit was flipped at two places in each file of a real sequencer's and a real relay's folder. The sequencer alone always gave everything. The relay did, or failed with an error, and with a second survivor nothing was lost.

Beyond a fix: what a crashed relay had not flushed is on no disk of its own, and hosts keep no signed transactions. A record that was never committed can't be told from one whose commit nobody heard of;
it is a signed transaction that its sender was told nothing about, so to keep it breaks no promise.

A second review, of those mendings, found [bug 105](bug-105-a-deposed-leaders-longer-log.md), and a second half of [bug 101](bug-101-a-late-survivor-is-ignored.md).

`TestASurvivorWithADamagedArchiveStillGivesItsRaftLog` is as strict as before. Its last step needs an archive that can't be read, and now deletes the catalog, since one flipped bit there is set right. It demands the same error, and a bit is still flipped in every file before that.
