# Bug 260: `weft operator replace` on a slow clock left a lost certificate working, and said that it was revoked (still open for a clock that was ahead)

## How it showed
A tester suspected it, and a test showed it: with `operator.crt` deleted and a clock an hour behind, the command succeeded and the lost certificate still worked. If an earlier replacement had a higher number, the new certificate was itself refused, and running the command again did not help.

## Cause
A serial number is the time, and only lower ones are revoked. Nothing but the old certificate guarded against a clock that is behind.

## Fix
`nextSerial` first asks the leader, with a certificate that has the highest number and exists only in memory. The new number is above that of the last revocation and that of the old certificate. If the clock is behind the time of the log or the making of the authority, it is a minute after those.

One certificate stays unknown to all of these: one that was made on a clock that is ahead, after the founding, was never used for a revocation, and is then lost. A replacement revokes it only once its time has come, but says that it has. `weft certs` makes such a certificate in a folder that has none, and so does a replacement that is interrupted.

## Tests
`TestALostCertificateIsRevokedWhateverTheClockSays` fails in both ways without the fix.
`TestALostCertificateFromAClockThatWasAheadIsRevoked` shows what is left, and is expected to fail.

## Cost
Two more calls. Without a quorum the command now changes nothing, where it used to write a new certificate.

## Review
A tester deleted the operator's certificate on a real network and replaced it. A copy of the old one then got no answer from any sequencer. Wrong clocks were tried only in tests, and the first fails with the fix taken out.
The case that is left makes the command say something untrue, so the tester made it a known issue, with a test. No fix of it was tried. One would have nodes admit only the certificate that the log names, and not every higher number, which changes the protocol.
