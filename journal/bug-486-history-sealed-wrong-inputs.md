# Bug 486: history sealed inputs that their writer never wrote

## How it showed
A tester found it by reading, and another showed it on real processes, with a flipped bit in a gateway's memory. A faulty node passes on a wrong value that changes no receipt. History sealed that input, so every restore and every new archive host would have computed wrong state from it.

## Cause
History takes inputs from settlements, so that it can run entries side by side. It compared only receipts.

## Fix
Once a block has run, each input is compared with history's own result for its writer (`history/inputs.go`). A new writer runs sealed writers again for that. If they differ, history stops, as it does for a receipt.
A recovery goes on with its own value if a node in quarantine may have passed the wrong one on, or with `--recompute`.

To compare the settlements' checksums of writes was the other option. It stops history for wrong writes that nobody has used, and misses a value that goes wrong on its way.

## Tests and cost
`TestNoWriterSealsAnInputThatWasNeverWritten` and `TestASalvageReplacesAWrongInputOnlyIfItKnowsACulprit` fail without the fix.
Each input costs a lookup, and a new writer runs up to 4 s of the log again. Neither was measured. An input whose writer is in a gap, or can't be read, is not checked.
