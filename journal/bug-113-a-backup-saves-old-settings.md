# Bug 113: a running backup saved the settings that it had started with

## How it showed

The tester of the operator's tools saw it in the code. An operator sets `requireKey` while `weft backup --every` runs. After a recovery, clients without a key are let in again.

## Cause

The backup read the cluster file once, and then wrote that copy to its folder every 20 s.

## Fix

It reads the file again each time. If that can't be read, or names another network or another store for history, the backup logs an error, and goes on saving the last good settings with the present nodes and teams.

## Tests

`TestARunningBackupSavesSettingsThatChange`, on real processes, fails without the fix.

## Cost

The file is read every 20 s.

## Review

A tester ran the test again. The rest was by reading only: a file that is half written, of another network or with another store leaves the last good settings, and the teams are still saved. No hole was found.
