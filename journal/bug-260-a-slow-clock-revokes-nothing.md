# Bug 260: `weft operator replace` on a slow clock left a lost certificate working, and said that it was revoked

## How it showed
A tester suspected it, and a test showed it: with `operator.crt` deleted and a clock an hour behind, the command succeeded and the lost certificate still worked. If an earlier replacement had a higher number, the new certificate was itself refused, and running the command again did not help.

The tester who reviewed the first fix showed that a certificate from a clock that was ahead survived too.

## Cause
A serial number was the time, and only lower ones are revoked. Nothing but the old certificate guarded against a wrong clock.

## Fix
A replacement reads no clock. It asks the leader for the log's number, with a certificate that has the highest number and exists only in memory, and counts on from there. It starts at 2^63, above every number that a clock has given.

The invariant is that no certificate is written with a number above `NextSerial` of the log's. An interrupted replacement may leave one with just that number, so the command takes two steps, and the second passes them all. Each step writes its certificate before it revokes the lower ones, so the log never gets ahead of the folder. After a kill between the writing of the key and that of the certificate, the command is run again: it needs neither.

`weft certs` does not ask the log. It takes the number of the folder's last replacement from `certs/operator.serial`, or else the time. Both keep the invariant.

## Tests
`TestALostCertificateFromAClockThatWasAheadIsRevoked` fails without the fix.
`TestALostCertificateIsRevokedHoweverItWasMade` has certificates from interrupted replacements and from `weft certs`, and fails if the command takes only one step. It replaces a test that gave the command a wrong clock, which it no longer reads.
`TestTheOperatorIsAdmittedAfterAReplacementAndARecovery` shows that the high number does not outlive its authority.

## Cost
Two changes of the roster and not one, and one more file. The protocol is the same. Without a quorum the command changes nothing, where it used to write a new certificate.
After a replacement, `weft certs` makes a revoked certificate in a folder that lacks both the operator's certificate and the latest `operator.serial`. A replacement mends that, but needs a quorum.
The same holds if a whole folder of certificates is made anew for nodes that keep their disks.
Two replacements that run at once, in two folders, may end with the same number. Both certificates then work until the next.

## Failed attempts
The first fix kept the time as the number, but raised it above the last revocation, the log's time and the making of the authority. None of those knows of a certificate that was made on a clock that was ahead, and then lost.
Admitting only the certificate that the log names was considered. It changes the protocol, and a node that lags would refuse the new one.

## Review
For the first fix, a tester deleted the operator's certificate on a real network and replaced it. A copy of the old one then got no answer from any sequencer. Wrong clocks were tried only in tests, and the tester added the one for a clock that was ahead.

Another tester tried the second on real networks of three sequencers.

- The command was killed 16 times, within 7 ms of writing its first or its second certificate. The folder's certificate worked each time. It was then deleted, and in 8 cases made again by `weft certs`. The next replacement revoked every copy.
- The leader was killed 4 times and paused twice, just as a certificate had been written. The command finished each time, and the old certificate was refused.
- Two ran at once 16 times, half of them in one folder. There, one of the two failed in 3 cases, over a file that the other was writing, and the folder's certificate worked. In two folders both always reported success: twice they ended with one number, and otherwise only the higher worked. A further replacement revoked both.

Nothing locked the operator out. But the fix caused [bug 270](bug-270-an-authority-from-an-earlier-log.md). No clock was set wrong, and no kill was aimed between the key and its certificate. [The changed tests](review.md#the-tests-that-changed-with-bug-260) are as strict.
