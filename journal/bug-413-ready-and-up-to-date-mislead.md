# Bug 413: "ready" and "up to date" were said of what was not

**Fixed.** A tester of the operator's work found these three.

| How it showed | Cause | Fix |
|---|---|---|
| `weft node replace NAME NAME --rpc NEW` said "ready", and nothing served that port | Only the address for other nodes was compared | A node's health has all its addresses. The command waits until they are the listed ones, and status names a node whose addresses are not |
| A machine that had lost its last node kept units that started it | Only machines with nodes got files | Every machine that has had files gets them |
| An edit of `anonymous` had no effect, and nothing said so | It is only the first quota | `weft certs`, which follows every edit, puts the edited fields in the log. If no leader answers within 10 s, it says so, and names the command that does |

A node with another port could have stopped, as one with another address does. That would shut out the clients of a gateway whose port was edited by hand.
An edit of `anonymous` could have gone into the log at a sequencer's start. But machines may keep old files, so a restart would then undo `weft team set`.

`TestAGatewayIsReadyAtANewPortOnlyOnceItServesThat`, `TestAnEditOfTheAnonymousQuotaReachesTheLog` and `TestRefreshFollowsAnEdit` fail without the fixes. A reply about health grows by about 50 bytes.

## A `weft node` command swallowed the edit
A tester of the fix edited `anonymous`, removed a node, and ran `weft certs`, which said that all was up to date. The removal had refreshed the machines' copies, by which alone an edit is seen.
`weft node` commands now put such an edit in the log before they refresh those. `TestACommandSwallowsNoEditOfTheAnonymousQuota` fails without the fix.
