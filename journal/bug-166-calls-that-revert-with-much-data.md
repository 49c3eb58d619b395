# Bug 166: cheap calls that reverted with much data held up other clients

## How it showed
A tester of clients' tools sent 900 calls or estimates a second that reverted with 256 or 800 KB. Another client waited for up to 9 s, and the gateway took up to 2.7 GB.

## Cause
The run is short, and the reply was encoded afterwards. That was charged, but calls never waited for their client's debt. A call took a turn only above 256 KiB, and an estimate never did.
The whole reason was in the error's message too, where JSON makes six bytes of a control character.

## Fix
A call, estimate, filled transaction or simulation whose reply has over 64 KiB waits for its client's debt, and then for a turn (`awaitEncoding`). An estimate's error is worded only after that, and after its method's other waits (`worded`).
A message has only the first 4 KiB of a reason. The error's `data` is whole.

## Tests
`TestAnEstimateThatRevertsWithMuchDataWaitsForItsClientsDebt` and `TestARevertsMessageHasOnlyTheStartOfALongReason`, in `internal/gateway/ethapi/calls`.
In the tester's floods the other client's longest wait is now 77 ms, and the gateway's peak 1.3 GB.

## Cost
A call that returns over 32 KiB waits for its client's earlier costly reads, its searches of logs included. One client gets about 60 MB of such output a second from a gateway. No format or message changed.

## Review
A tester had calls, estimates and filled transactions revert with reasons of 100 bytes to 2.5 MB, on real processes. Each had code 3, whole data, and at most 4 KiB of the reason in its message.
Beside 200 callers whose estimates reverted with 256 KB, half of whom hung up early, a bystander waited 0.12 s at most. The client itself was answered at once afterwards. Both tests fail without their bounds.
