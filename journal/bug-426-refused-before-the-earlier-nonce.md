# Bug 426: a nonce was refused for what the one before it ruled out

## How it showed
A tester of limits sent two nonces together that wrote the same 30 slots, on a quota with room for that once. The second was refused for good in 39 of 40 pairs. So was a call whose deployment the nonce before it turned off.

## Cause
The quota judged a run on the state before the earlier nonce.

## Fix
That of [bug 407](bug-407-refused-on-old-values.md): the dry run waits until the earlier nonces have ended.
The test found the reverse too. The later nonce can come first, and holds its share of the quota while it waits in the lane. So a refusal also waits until the lane has returned such nonces.

## Test
`TestANonceIsNotRefusedForStateThatAnotherOfItsSenderAdds`, in `gateway/txpool`, fails in both orders without the fix.

## Cost
Near a full quota, a sender's nonces go one at a time, and one that was overtaken waits for about 0.4 s.

## A gap in the first fix
A tester sent eight such nonces in random order, and 1 to 5 of 60 senders were still refused. The pool looked for later nonces before the dry run, and one could be admitted during it.
It now looks in the very step in which the quota refuses. `TestANonceIsNotRefusedForALaterOneThatIsAdmittedDuringItsDryRun` fails without that.

## Other senders' predicted state
Two senders that filled the same slots each counted as adding them. A refusal now says if there would be room but for what unfinished transactions are expected to add. Its job then rests, and is judged again, up to eight times in about a second.
`TestASenderIsNotRefusedForStateThatAnotherOfItsTeamAdds` lost only its mark. A transaction that takes longer than that keeps the room that it was given, and the refusal stands.
