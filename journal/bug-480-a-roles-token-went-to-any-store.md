# Bug 480: a cloud role's token went to any store

## How it showed
A reviewer found it by reading. If a bucket's keys were missing, as when a command ran outside systemd, a cloud machine sent its role's key ID and token to the bucket's endpoint, whoever ran that. The secret key was not sent. The operator saw only "Access Denied".

## Cause
[Bug 327](bug-327-away-is-not-damaged.md) made the role the last source of keys at every endpoint, for the sake of Amazon's regional and private ones.

## Fix
The role is used only for hosts under `amazonaws.com` and `amazonaws.com.cn`, and for the host in `WEFT_ROLE_HOST`. Elsewhere, a listing or a write that is denied for want of keys says so.

An option in the store's address was not taken: the second release refuses options that it does not know, and must read the same cluster file during an upgrade.

## Test
`TestTheMachinesRoleGoesOnlyToAmazonOrANamedEndpoint`, in `internal/platform/objects`, fails without the fix. It has a stub transport. No real cloud was tried.

## Cost
The second release promised the role at any endpoint. Whoever reaches Amazon through a proxy must now name it, which is an upgrade step.

## Amazon's customers
Their machines, load balancers and private services have names in the same domain, and still got the role. Now only the names of S3 itself do. The same test has five such hosts, and fails without that.
The forms of S3's names were not compared with Amazon's list. One that is missing gets the error that names `WEFT_ROLE_HOST`.
