# Bug 443: a filter whose events were gone failed for ever with "try again"

A tester of clients left a filter idle for longer than the retention, in a network without history. Every later poll failed with a code that means "try again", and counted as use.

Such a poll now deletes the filter, and answers "filter not found", on which clients install another. That is done only if the network has no history, or its operator has dropped those blocks (`protocol.GoneForGood`).
A gap in history may yet be filled, so a filter in one still waits.
`TestAFilterWhoseEventsAreGoneForGoodIsNotFound`, in `lab/cases/reads`, fails without the fix. It has the case without history, and `TestBlocksAreGoneForGoodOnlyIfTheOperatorHasGivenThemUp` what history says. The error for a dropped block now also names the first that is kept.
