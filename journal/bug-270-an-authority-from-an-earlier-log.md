# Bug 270: on a new log with an old folder of certificates, `weft operator replace` revoked nothing, and said that it had (partly open)

## How it showed
A tester of the second fix of [bug 260](bug-260-a-slow-clock-revokes-nothing.md) replaced the operator's certificate twice on a real network. Then every disk was wiped, and a new log [founded by hand](../docs/nodes.md#a-log-is-founded-once) with the same `certs`.
Another replacement said that all earlier certificates are revoked, but a copy of the last one still added a team. On a log that was kept, none did.
By reading, `weft init` gets there too, in a folder that has `certs` and no cluster file. A recovery does not, since it makes a new authority.

## Cause
That fix caused it. A replacement counted on from the log's number alone, and a new log starts again, below the numbers that the folder has issued.

## Fix
If the folder's certificate or `operator.serial` is more than a step ahead of the log, the replacement counts on from there (`certs.LastSerial`). With one log that never happens, so nothing else changes.

## What is left
If the folder has lost both, or has only older copies of them, nothing knows the old number. The certificate counts only together with its key. A clock can't stand in for it: that was bug 260. A new log also admits the certificates that the old one had revoked, until its first replacement.
So give a new log a new authority. To refuse an old one at the founding was not tried, for lack of time.

## Tests
`TestACertificateFromAnEarlierLogIsRevoked` fails without the fix. With it, the old copy was refused in the case on the real network.
`TestACertificateFromAnEarlierLogIsRevokedThoughTheFolderHasForgottenIt` shows what is left, and is expected to fail.

## Cost
None.

## Review
The tester who found it made the fix. A second developer tried to break it **by reading only**, and ran nothing.

- If the folder knows the highest number, the first step issues that number again and the second passes it. A kill in either step leaves the folder ahead of the log or level with it, and the next run passes that too.
- On one log the new branch is taken only if the log has gone back, and there it helps. `weft certs` is as before, since it renews only a certificate that is missing or empty.
- A wrong digit in `operator.serial` can at worst skip numbers, or count as an old or lost file. The numbers wrap around only from the very last few, which have one digit more.

What is left was described too narrowly, and the README now has both of these. In each the command still says that all are revoked.

- **Older copies do not help.** A folder that was put back from before the earlier log's last replacement is two numbers behind or more, and the command ends only one beyond the folder's.
- **To lose `operator.key` is as bad as to lose `operator.crt`,** since `OperatorSerial` loads the pair. Reading the certificate alone would mend that.
