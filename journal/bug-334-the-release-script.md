# Bug 334: the release script stamped any commit

It only asked that the changelog had the version's section somewhere, so every later commit could be built as v0.1.0.
Now that section must be the first, and the version's tag must name the commit. Test: `TestTheReleaseScriptStampsOnlyTheTaggedCommit`.
