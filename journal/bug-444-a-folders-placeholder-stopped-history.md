# Bug 444: an empty "folder" object in the bucket stopped history

**Fixed.** A tester of libraries found it.

## How it showed
With the empty object `PREFIX/network/` in its bucket, as some tools make it, a history node was not ready, and advised starting a new store.

## Cause
The listing gave that key as an object, and every object in `network` must name a log.

## Fix
Listings leave out keys that end in a slash. Hidden files in `network`, such as `.keep`, are ignored too.

## Test
`TestAFoldersPlaceholderIsNoObject` fails without the fix.
