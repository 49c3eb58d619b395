# Bug 504: nothing bounds the light work that one client leaves to slow hosts

**It is open.** It has not been shown on real processes.

## How it showed
A developer restored two [checks that were loosened](loosened-checks.md) when lanes came. One client may leave at most 8 MiB, and 4,500 entries, that hosts have yet to finish. It left all that it sent: 18 MiB, and 9,000.

## Cause
A gateway or lane finishes a light entry by itself, and its client's room is free from then on. Only the age of the witnesses stops a client whose hosts do not keep up.

## Fix
None was tried. A gateway would have to count an entry against its client until a host has run it, and so follow each group's progress. That would also cap a client's rate by the hosts' lag, which lanes were built to avoid.

## Tests
`TestAClientLeavesFewBytesToSlowHosts` and `TestAClientLeavesFewEntriesToSlowHosts`, in `gateway/txpool`, are expected to fail.
