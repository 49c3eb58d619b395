# Bug 270: on a new log with an old folder of certificates, `weft operator replace` revoked nothing, and said that it had

## How it showed
A tester of the second fix of [bug 260](bug-260-a-slow-clock-revokes-nothing.md) replaced the operator's certificate twice on a real network. Then every disk was wiped, and a new log [founded by hand](../docs/nodes.md#a-log-is-founded-once) with the same `certs`.
Another replacement said that all earlier certificates are revoked, but a copy of the last one still added a team. On a log that was kept, none did.
By reading, `weft init` gets there too, in a folder that has `certs` and no cluster file. A recovery does not, since it makes a new authority.

## Cause
That fix caused it. A replacement counted on from the log's number alone, and a new log starts again, below the numbers that the folder has issued.

## Fix
Each log counts in a *series* of its own: 39 bits of a replacement's serial number are from the log's name, which is random, and the low 24 count.
Once a log has had a replacement, its nodes admit only that series, from the log's number on (`certs.Revoked`). So it no longer matters how far another log has counted, or what the folder remembers of that.
The leader refuses a revocation by a certificate of another series, since the log would then count on in that one.

Until its first replacement a new log admits every certificate of its authority. Nothing that it has could tell it which an earlier log had revoked, and no command says otherwise.

## Tests
`TestACertificateFromAnEarlierLogIsRevokedThoughTheFolderHasForgottenIt` was expected to fail, and passes. It now has certificates of two earlier logs, above and below this one's series, and also loses the key.
`TestACertificateFromAnEarlierLogIsRevoked` has the same certificates. `TestANodeThatLagsAdmitsEveryLaterCertificateAndNoEarlier` covers the rule itself.

## Cost
No message or file has changed, but the log's number means more: a node of an earlier release still admits the higher series. A log that has had a replacement already goes on in the series that all used to share.
A log has room for eight million replacements. Two logs have the same series once in 2^39.

## Attempts that failed
**The first fix** counted on from the folder's certificate or `operator.serial`, if that was ahead of the log. A second developer broke it by reading: the folder may have lost both, or only the key, or have older copies.
That rule stays within one series, where it helps if the log has gone back.

**To have the log name the one valid certificate** was not built. A node that lags would refuse the new one, and a sequencer that waits on an old disk could then not be told to give up on another.

## Review
A tester founded three real logs in turn with one folder of certificates, and kept a copy of each certificate. With `operator.serial` lost, and the certificate or its key, a replacement revoked them all.
So it did after five replacements that were sent a signal within 0.25 s, with one sequencer down, and they stayed revoked when all sequencers restarted. `weft certs` then made one that worked, and so did a replacement with an earlier log's `operator.serial`.
The two tests of an earlier log fail without the rule of series. They were read too: they ask all that they asked before, of four certificates in place of one.
