# Bug 58: upgrades and history

## How it showed

After `weft upgrade` on an idle network, a recovery went back to the old rules. Two more faults were read in the code: a release with a second layout of segments would have
stamped it before the switch, and raising `Rules.Oldest`, as the guide allowed, would have kept archive hosts and restores from running old entries.

## Cause

The ledger took the rules from entries alone. The writer stamped the newest version that the binary knows, not the one that it writes. And one span stood both for the rules that a log may follow and for those that can be run again.

## Fix

A sealed block has its rules, and the ledger takes them from there too. The writer stamps the version of its own layout. Old entries are checked against `compat.PastRules`, which begins with the first version, and the guide says that `Segment.Oldest` never rises.

## Tests

`TestARecoveryKeepsASwitchThatNoEntryHasFollowed`, `TestASegmentHasTheVersionOfItsLayout` and `TestOldEntriesRunAfterTheOldestRulesAreRaised`. They change the spans in the test's process. The review added one with real processes.

## Cost

One more byte in each sealed block, so older segments can't be read.

## Review

A reviewer added `TestARecoveryKeepsTheUpgradeOfAnIdleNetwork`, which takes real processes through a backup, an upgrade and a recovery, and ran `TestAnUpgradeUnderLoad`. Nothing broke.
