# Bugs 327 and 328: a store that is away was taken for a damaged one, and other faults with buckets

## How they showed
With an imitation of S3 that answered reads with `503 SlowDown` while listings worked, six whole segments were noted as damaged, with the advice to delete them. A proxy's plain 404 made `weft recover` offer to give up all later blocks.
Keys that were limited to the prefix could not start a network. Three more faults were found by reading the client library.

## Cause
Damage was inferred: "an object that fails twice while listings work is damaged, whatever the error". And the library turns any 404 without a body into `NoSuchKey`.

## Fix
Only evidence about the object counts. The store's contract now has three answers: missing, unreadable (too short, a bad sector, a damaged file system) and away. Everything else is away.

- A bucket's 403, 404 or 416, or a body that ends early, is explained by a listing of that one name. Only a listing that succeeds can say "missing" or "too short". That also serves keys which get 403 for a missing object.
- A 200 with a web page is refused. The library parsed such a page as an empty listing, and gave its bytes as the object's. Nobody had reported that; it came from asking what else a proxy says.
- A folder's I/O error counts only while the folder itself answers.
- A scrub goes past an object that the store withholds, and then fails. Such an object is not "read through" either, so nothing is pruned on its word.

A list of errors that pass (503, time-outs and so on) was the other option. It fails in the dangerous direction for each error that it forgets.

| Bug 328 | Fix |
|---|---|
| Checking that the bucket exists needs rights on all of it | List the labels under the prefix, and make the bucket only on `NoSuchBucket` |
| At Google's endpoint the library refuses an MD5 for an unknown size, so every merge failed | Large objects go there without one. Indexes have checksums of their own, and are read through before their parts are deleted |
| Any `endpoint=` turned off the machine's role, though Amazon's private and regional endpoints need one | The role is always the last source of keys |
| An upload in parts that a crash had left was paid for for ever | Each large upload first aborts those of its directory that are over two days old |

## Tests
`objects/bucket_test.go`, and `TestWhatAStoreDoesNotGiveIsNeitherDamagedNorWhole`. All use imitations: no real S3 or Google bucket was tried.
`TestAScrubGoesPastWhatItCannotReadAndThatIsMended` stood for a short file and a damaged file system with errors of its own making. It now uses the errors that a store gives for those.

## Review, and bug 338
`weft recover` and `weft backup` ran against an imitation on loopback that failed from the first request or from a later one. Throttling, 403, plain 404s, replies that were cut off and web pages each gave an error, and marked nothing.

**A "200 OK" that was no web page still passed for the store's (bug 338).** With a notice in plain text, a recovery said that history ended at block 0, and advised deleting the ledger. In a test, an error in XML was an empty listing, a cache that ignores ranges gave the wrong bytes, and an empty reply counted as a write.
Refusing web pages was a list of bad answers, which fails in the dangerous direction. Each answer must now show that it is the store's (`objects/proxy.go`): a read has the range that was asked for, a listing is a `ListBucketResult`, and a write has an ETag.
The same runs then ended with "the answer is not the store's". `TestABucketThatIsAwaySaysNothingAboutItsObjects` has the new cases.

These were only read. A store that needs no credentials, which the manual never offered, is now asked only after the machine's role has been, at every request.

## A segment that the store withholds
Such a segment, as one with wrong permissions, was no longer mended. It is still not called damaged, but a node or a backup now copies it again from another node that has the same object. `TestASegmentThatTheStoreWithholdsIsCopiedAgain` fails without that.
