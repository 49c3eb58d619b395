# Bug 446: paging by position failed whenever the reader was up to date

A tester of suspected bugs asked `eth_getLogs` from the position after the last that it had handled, and got "beyond the end of the log". Only a range of blocks could begin just after the end.

A range that ends at a tag may now begin at the next position too. It gives what has been saved by the end of the latest block, which may be nothing.
`TestAReaderThatPagesByPositionMayBeUpToDate`, in `internal/gateway`, fails without that. It costs nothing. A range that names both its ends is still an error if they are reversed, as with blocks.
