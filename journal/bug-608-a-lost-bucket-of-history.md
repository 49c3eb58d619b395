# Bug 608: a lost bucket of history, or only its label, stopped a recovery from whole survivors

**Fixed.** It was found on real processes by a model that tried other systems' bugs, in 3 runs of 3.

The recovery said that the bucket *does not hold* the log, and named no remedy. It excused a missing label only in the backup's own copy.

A store without a label now counts if its objects name the log or its past, and no recovery has marked that as ended. A history node already went by that. It holds for `--history` and for a shared folder too, whose later segments a recovery had left out with only a warning.

An empty or missing bucket is filled again, but only with `--first-recovery`: the bucket was the one place that would show another recovery, and the address may be wrong. `--until-gap` could have been the answer, but it also gives up whatever follows a gap.

A model that tested the fix found the next step refused. History asks for a drop of the blocks that were lost, and prunes nothing until then, but manifests from before the loss still claimed those blocks. A drop now passes over a manifest from which history leads to no time at all. To move its need past the gap would not have done: a drop keeps five seconds more, which are in the gap. `weft backup list` does not read history, and so still shows such a manifest.

The tests are `TestANetworkComesBackThoughHistorysBucketIsLost` and `TestAManifestWhoseHistoryIsGoneHoldsNoDropUp`.
