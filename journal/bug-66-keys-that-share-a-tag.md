# Bug 66: a client could make two keys share a tag

## How it showed

A transaction read 3,400 pairs of slots with one chosen difference. About one such transaction in three never ended, and kept its gateway's loop busy until a restart.

## Cause

`Key.Tag` mixed the key's words into the seed one after another. One difference in a word could be cancelled by the next, once in 7,800 times, whatever the seed.
A cache keeps one witness for each tag, so the job never had both, and fetched for ever.

## Fix

A tag is now SipHash-2-4 of the key, under the node's seed. Two keys share one once in 2^63 times, unless a client learns the seed. `entry.Mix` is left only where a collision does no harm:
it names flows, and the sites of guesses.

## Tests

`TestNoDifferenceBetweenKeysMakesTheirTagsCollide`, in `model/entry`, fails without the fix. On real processes: `TestATransactionWhoseKeysShareATagEnds`.

## Cost

A tag takes 30 ns. The leader computes one for each update and each reader. The effect on throughput was not measured.
Tags are part of the updates, so the sequencers, gateways and lanes must all have this change. There is one more dependency, `github.com/dchest/siphash`.

## Review

A reviewer read the change, and made no attack beyond the reproducer. The hash takes in all of a key, and each use of `entry.Mix` that is left only names a flow or a site.

A tester ran plain workloads on real processes, and saw [no stall](bug-77-checks-that-miss.md#review), but made no new attack on the hash.
