# Bug 583: a young backup removed the upload that a restore needed for old state

**Fixed.** No receipt or present state was at risk. After a restore, state that was 8 s old was *pruned*, with a retention of 10 s.

An uploaded snapshot has no old state, so a restore begins from one that is older than the retention. Manifests keep such snapshots, but only from the first whole backup on.
Before that, each new snapshot replaced the last. `TestUploadsBringAGroupAndAnEarlierTimeBack` failed when its first manifest came 8 s after its first upload. It had passed in every full run before.

Now a group's oldest upload stays until a manifest is older than the retention, or than `--keep` if that is shorter.
Our first fix missed that a backup without manifests removes snapshots in a second place, and the new test showed it.

The test is `TestTheOldestUploadStaysUntilAManifestIsOlderThanTheRetention`, in `internal/ops/backup`.
