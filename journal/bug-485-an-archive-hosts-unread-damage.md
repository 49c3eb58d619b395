# Bug 485: a drop or a removal trusted an archive host that had not read its store

## How it showed
A tester of `weft history drop` found it by reading. A host's scrub reads 4 MB/s, so damage in a large archive goes unseen for days. Meanwhile a drop deleted the only source from which it could be mended, and `weft node remove` let the other archive host go.

## Cause
The commands asked only whether damage was known.

## Fix
They have the host read all its files anew, at full speed, and wait for that (`protocol.Scrub`). A drop does so only while history still has its start, since nothing else can mend an archive.
A host of the second release lacks that call. A removal then goes by its readiness, as before, and a drop waits for the upgrade anyway.

## Tests and cost
`TestTheCommandHasArchiveHostsReadTheirStores` fails without the fix, and `TestAHostReadsItsStoreThroughWhenItIsAsked` has the host's part. The removal has no test of its own for this.
The commands take as long as it takes to read the largest archive.
