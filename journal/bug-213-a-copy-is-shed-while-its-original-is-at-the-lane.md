# Bug 213: a copy is turned away while its original is at the lane

## How it showed
The check of the promises found it, once, with `go run ./lab/promises -strict -parallel 1 -scenario overload -seed 5`, on a very busy machine. As a paused group came back under a flood,
16 sends that needed neither that group nor the flooded contract ended with "too many transactions are waiting, and another with the same sender and nonce is under way".
No answer was wrong and nothing was lost, but only the overloaded flow should wait (L4).

## Cause
The client's room to wait was full of its transactions for that group. Sends were slow, so it sent the same bytes to other gateways too.
The lane returns such a copy, which then rests until the original has taken the nonce. After a second, a job that waits and has no room is shed.
The original is spared, since it is under way. The copy was not, though it waited only for the original.

Why the lane took over a second in that run was not found. The cores were probably full.

## Fix
In `gateway/txpool/room.go`, a job needs no room to stay for a second after the lane has said that it has another with that nonce. A copy is offered again every 320 ms, so that lasts while the original is there.
The lane does not say whether the other has the same bytes, so a rival is spared too, and gets "nonce too low" if it loses.

That left a copy which has not reached the lane within its first second, and its sender's later nonces. Their cause is wider: once a client's room was full of what waits for a group, any other transaction of its was refused if it was slow for a second.
So those get *spare* room, a quarter of `limits.waiting`, if they lack room only because of the first kind (`maySpare`). That is asked again each second, so a job that comes to wait for a group itself gives it back.
A job that waits for a nonce which this gateway does not have counts as of the first kind, since that nonce may be waiting for a group elsewhere.

A job for which there is no spare room either is shed at most two seconds after the lane's last word.

## Tests
In `gateway/txpool`, on the scripted network. All three fail without the fix, with the words above.

- `TestACopyOfWhatIsAtTheLaneNeedsNoRoomToWait`
- `TestARivalOfWhatIsAtTheLaneLearnsThatItHasLost`
- `TestACopyThatComesToWaitForSomethingElseIsShed`

The three of `spare_room_test.go` fail without the spare room.

The scenario that showed it passed in one run with the fix. That says little, since it had also passed twice on earlier code.

## Cost
No format or protocol changes. Such jobs stay in memory for longer, outside `limits.waiting`, and `weft status` does not count them as backlog. They still count toward the bound on all of a client's bytes, and the rivals for one nonce are bounded as before.

## Review
The spare room came after this review.

A tester ran `overload` with `-strict` at `f5023b3`, once for each seed that had shown the bug, on four cores each and at a load average of up to about 90. Neither run failed by such a refusal, but **only one passed.**

- Seed 31 passed.
- Seed 5 broke **L4** in another way: 35 sends got their receipts only after 5.1 to 11.0 s. They began 6 to 15 s after the group returned, while the flood went on. No answer was wrong and nothing was lost.
  The cause was not found, and the run was not repeated. The earlier failures were refusals, so it is not ruled out that the fix has a part in this.

On the scripted network only: the three tests fail with the old `room.go`, and no older test was loosened. Of 100 rivals for a nonce that a stalled lane held, 84 were turned away and 16 were spared.
Within three seconds the original had run, and those 16 had "nonce too low".

Only read: spared jobs count toward the bound on all of a client's bytes, and rest for 320 ms between offers. They have no time limit of their own, and stay for as long as the lane keeps saying that it has the other.
Rivals of many senders at once, and what their repeated offers cost in cores, were not tried.

A second tester reviewed the spare room. Its three tests fail without it. On real processes, a client whose room *others* had filled got none: that is [bug 256](bug-256-others-waiting-transactions-leave-no-room.md).
Only read: a job that gets ordinary room first, and comes to wait for a group later, is not counted as waiting for one. `overload` was not run again.
