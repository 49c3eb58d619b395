# Bug 706: the console hid a token's transfers after 25 other transactions

**Fixed.** A model that tested clients found it in Chromium, on `cb4b4296`: one transfer, then 25 approvals, and the token's page had no list of transfers.

That list is cut from pages of the address's transactions. It is hidden while it has no row, so that an address which is no token has none. Its button for older pages was hidden with it.

Loading pages until one has a transfer would read the whole past of every busy address that is no token. So a page without a transfer now has a row that says so, if the address gives a symbol or decimals, or can't be asked.
A token that has neither still shows its list only if its newest 25 transactions have a transfer.

The same reader noticed that an expired transaction was labelled *reverted*. It is now labelled *expired*.

The test is `TestTheExplorerInABrowser`.
