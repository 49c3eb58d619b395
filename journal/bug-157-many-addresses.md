# Bug 157: a client with many addresses has many shares (still open)

## How it showed
An earlier [review](review.md#what-only-a-quota-or-a-revoked-key-answers) had listed it as a limit, and a developer of the gateway showed that it is still so. Each address may take half of what is free.
So about twenty use up any limit of a gateway, and a newcomer is refused. Each also has a core for costly reads, and a share of a shared quota. No answer is wrong.

## Cause
A client without a key is known only by its IPv4 address, or its IPv6 /64.

## Why no fix can work
Take two runs with the same requests from the same addresses. In one they come from a thousand wallets, and in the other all but one come from one attacker. A gateway sees the same in both, and so gives the same shares.
Only an identity that costs something tells them apart, and that is what a key is. These ways were worked through, and not built.

| Way | Why not |
|---|---|
| Count a /24 or a /48 as one client | Addresses in different networks are as easy to hire, and the customers of one provider would share one allowance |
| Count by the sender's account | A new one costs nothing |
| Take from the largest holder for a newcomer | A send can't be taken back, and a filter that is dropped loses events. With more addresses the newcomer's share is as small |
| Keep part of each limit for teams | It does nothing for wallets, and a network that has only teams can set `requireKey` |

## Tests
`TestOneClientWithManyAddressesLeavesRoomForAnother`, in `internal/gateway/jsonrpc`, is expected to fail.

## Cost
None: nothing changed.

## Review
A second developer attacked the argument, and it holds: any rule sees the same in its two runs. Two more ways were considered. A proof of work for each address would make identities cost something, but wallets can't give one.
To favour addresses that have been seen for long only has the attacker begin earlier, and the newcomer, whom the shares are for, comes last.
