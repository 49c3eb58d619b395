# Bug 479: a relay on a narrow line never caught up

## How it showed
A tester of the promises gave a relay 32 Mbit/s, of which the log used a fifth, and stopped it for 3 s. It then fell ever further behind, 3 times of 3.

## Cause
A page of the log has up to 2 MiB, and had to come within 250 ms, which takes 67 Mbit/s. A page that came later was dropped, but had used the line, in the way of the next request's.
The patience did grow once every source had failed, but the first success set it back. So the relay kept about one page in nine.

## Fix
The relay allows twice the time that its slowest recent page took, and forgets half of that time with each page.

We first also doubled the patience after each round of failures. But a stopped log makes such rounds too, and a source that had nothing could then hold the relay for 16 s after the log had resumed.

## Test
`TestARelayKeepsThePatienceThatItsLastPageNeeded`. Without the fix, each page is asked for four times. In the tester's case the relay was ready after 7.4 s, 3 times of 3.

`TestAHostThatFollowsASlowRelayIsNotReady` had relied on this bug: a delay of 300 ms was enough to make its relay fall behind for good. The relay now kept up, so the test never reached its case. It also narrows the relay's line now, and checks the same.

## Cost, and what is left
Just after slow pages, a source that hangs is left later: after twice a page's time. A first page must still come within 2.25 s, which takes 8 Mbit/s.
The tester read similar fixed deadlines in history's follower and in a host's copying of results. They are 3 and 5 s, and were not tried.

## Under 8 Mbit/s
A tester of the fix showed that limit: at 6 Mbit/s a relay that had missed 3 MB was not ready after 100 s. Once every source has failed, the relay now waits for as long as bytes keep arriving.
Before that it keeps its deadline, so that it still leaves one slow source for a quick one. `TestARelayCatchesUpOverALineOf4Mbit` fails without the fix.
