# Bug 153: the nonce after a saved transaction was refused for a gap

## How it showed

A tester of the core found it on real processes. Nonce 0 was saved and void, and its retry waited for a group that was down. Nonce 1 went to another gateway, which said "nonce too high" after 5 s, and told the client to send nonce 0.

## Cause

`refuseAfterGap` saw a gap whenever it had no job for the sender's first nonce without a live attempt. A void attempt is not live, but its nonce is not missing.

## Fix

There is no gap while the log has an attempt at that nonce. The answer that says which nonce is next says that too.

## Tests

`TestTheNonceAfterASavedOneIsNotRefusedForAGap`, in `gateway/txpool`, fails without the fix. The tester's case on real processes was run again, and passes.

## Cost

A real gap further on is refused only once the saved one has run. Until then those nonces wait in their client's room, as any others do that follow a delayed one.

## Review

A tester who had not written the fix ran the first case again, and it passed. The test fails without the fix.
On real processes 16 senders also kept sending the nonce after a void one, to one gateway or two that had just restarted, while the void one waited for its group. None was refused, also while [bug 195](bug-195-a-resend-hides-a-void-orphan.md) kept the void ones from being adopted.
A real gap was still refused after 5 s.
