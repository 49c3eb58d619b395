# Bug 563: a restart reported success, and nodes ran the old release

**Fixed.** It was found on real processes. No release had `weft restart`.

## How it showed
`weft` was a symbolic link to a release. After the link was moved, `weft restart` said "Every node has restarted, and is ready", and all five nodes ran the old file.

## Cause
`weft up` ran `os.Executable()` again, which on Linux has followed the link. And nothing looked at the result, so a machine that the new binary had never reached went unnoticed too.

## Fix
`weft up` keeps the path by which it was started. At its end, `weft restart` fails unless every node runs the release of the command itself, and names the machines.

It could have stopped at the first such machine. But a restart also serves to take up new certificates, and one that is given from an older binary would then never get through.
Two builds that name neither a release nor a commit are both "dev", and can't be told apart.

## Test
`TestARestartFollowsALinkAndNamesAMachineThatMissedTheRelease`, in `lab/cases/operator`. It has not been tried under a real systemd.
