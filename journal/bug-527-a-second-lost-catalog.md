# Bug 527: a second loss of a database's catalog deleted the files kept from the first

## How it showed
A developer read it in the code while fixing [bug 521](bug-521-a-second-set-aside-deleted-a-last-store.md), and a unit test showed it. It was not shown on processes.
A database whose catalog is beyond repair goes back to an older state, and keeps its files in a folder beside it, since they may be a group's last. If the same failing disk lost the catalog again, the older state's files took their place.

## Cause
There was one such folder, and it was emptied first.

## Fix
A folder with a table that the database no longer has is left alone, and the next is `NAME-2.kept`. A start that fails and is tried again finds the same tables, so it makes no further folder.

## Test and cost
`TestASecondLossOfTheCatalogSparesTheFilesOfTheFirst`, in `internal/platform/database`, fails without the fix. Each loss leaves one folder for the operator to delete.
