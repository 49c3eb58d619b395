# Bug 354: an adopter's copy forgot a search's reservations

A saved transaction's reservations double until one is long enough. The count travels with its offer, so that it outlasts a return to the gateway.

In `TestASearchThatFollowsTheBlockForOverHalfAMinuteEnds`, the lane returns the transaction once, after ten minutes, because the log lacks its code. By then a second gateway has adopted it, and both offer it.
If the adopter's offer came first, the lane took that, with a count of zero, and turned the other away as a twin. The reservations then began again at one second. That is a wait, and no wrong answer.

The test had always drawn the other order. It failed once its lane had workers, which moved some events by a millisecond. The lane now takes the higher count from any offer of the same transaction.
