# Bug 260: `weft operator replace` on a slow clock left a lost certificate working, and said that it was revoked

## How it showed
A tester suspected it, and a test showed it: with `operator.crt` deleted and a clock an hour behind, the command succeeded and the lost certificate still worked. If an earlier replacement had a higher number, the new certificate was itself refused, and running the command again did not help.

## Cause
A serial number is the time, and only lower ones are revoked. Nothing but the old certificate guarded against a clock that is behind.

## Fix
`nextSerial` first asks the leader, with a certificate that has the highest number and exists only in memory. The new number is above that of the last revocation and that of the old certificate. If the clock is behind the time of the log or the making of the authority, it is a minute after those.

One certificate stays unknown to all of these: one that was made on a clock that is ahead, after the founding, was never used for a revocation, and is then lost. A replacement revokes it only once its time has come.

## Tests
`TestALostCertificateIsRevokedWhateverTheClockSays` fails in both ways without the fix.

## Cost
Two more calls. Without a quorum the command now changes nothing, where it used to write a new certificate.

## Review
