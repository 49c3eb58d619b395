# Bug 701: a deadline was ignored while the lane had the job

**Fixed.** It broke S11. A model that tested lanes and reservations found it on real processes, with no fault.

## How it showed
A saved search got reservations, which stopped a counter's writers. Their deadlines of a second were answered only when a reservation ended. With one gateway, the search itself never expired either.

## Cause
The lane only copied a deadline into the attempt, and a gateway can't end a job that a lane has. [Bug 639](bug-639-a-deadline-behind-a-dry-run.md) was the same mistake in the pool.

## Fix
The lane gives back a job that is past its deadline whenever that comes to queue, and the gateway ends it as it would any other (`lane/serial/deadlines.go`).
A sweep breaks off the waits that can last: behind an earlier nonce, behind a reservation, and for one. A late job's own reservation ends. Other waits are short, and end in the queue.

To take a job out of any wait would be more uniform. But most waits end in a callback, and each would have to learn that its job may be gone.

## Cost
A comparison when a job queues. The sweep looks only at jobs with deadlines.

## Tests
`TestADeadlineEndsAWaitBehindAReservation` and `TestASavedSearchExpiresThoughItHasOrAwaitsAReservation`, in `gateway/txpool`.

## Left
By reading, a lane also keeps a saved job *without* a deadline that another lane or gateway has ended, and may go on reserving for it until it has found its keys. That prolongs bug 59.
The lane can't tell from a sender's next nonce that an attempt was not void, and a job that it gave back wrongly would lose its search. A transaction in an inbox is also not looked at until its signature has been checked.
