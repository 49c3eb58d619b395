# A five-minute check, and CI in fifteen

## The problem
CI took 23 minutes, and there was nothing between one package's tests and all of CI. Its four stages ran in turn. The slow tests ran eight at a time, each on four cores of its own, and each linked the binaries anew.

## What the tests really use
Each slow test was timed with all its processes. The 264 tests take 6,400 s in all, and 5,400 s of CPU. So a test keeps 0.85 of its four cores busy: most of them wait for a time-out, a retention or an election.
`go test ./...` takes about 3,000 s of CPU, and the race detector as much, with its compiling.

## Options
| | |
|---|---|
| Shorten the tests' waits | Their limits are the promises. Not tried |
| Give every slow test two cores | It changes `GOMAXPROCS`, and starves the tests that fill four. Not tried |
| **Let tests that mostly wait share a set of four cores** | Taken. Each still sees four cores. By the recorded costs, 24 cores need 1,070 s with a test to a set, and 570, 530 or 505 s if sharers may fill 50, 60 or 70% of it. The limit is 60% |
| Build the binaries once | Taken. It spares each test a link of some seconds. Its own gain was not measured |
| Run the race detector beside the slow tests | Taken, on a quarter of the cores |
| `testing/synctest` in place of real waits | Little was possible: [the calls between nodes can't run in a bubble](flaky-tests.md) |

The costs are in `scripts/slow/costs.txt`. A test that is not listed gets a set to itself, so a stale list costs only time. The longest tests begin first.

## What went wrong
The first run took 16 minutes 9 s. The race detector's script chose two packages and two tests at a time for its eight cores, and took 750 s. It now keeps about one test on each core, as it always did on 32.
The slow tests took 695 s, as the new tests had no recorded costs.

That run also failed four tests, none from the sharing of cores:
- A metric in the manual appears only after a subscription, so its test now makes one.
- One test of `eth_getLogs` had not been told of the opening logs.
- The planted bug "a host answers from an old disk" was no longer caught, because the new lease stops a host that is cut off, too. The plant now removes both guards.
- The test of the limit on a node that computes wrongly questioned that node while it was alone, which is the very case that the limit admits. It now ends the load first, and still checks every host afterwards.

The second run took 13 minutes 20 s, although the machine lost a third of its time during `go test ./...`. It failed two tests. One showed [a fault in a fix](bug-266-a-recovery-spliced-two-sides.md), which was taken out.
The other took the last name in the alphabet for a database's newest table. That is wrong now that [files' numbers jump](bug-310-an-old-copy-laid-over-a-folder.md) and can gain a digit, so it damaged another file than it meant to.

The third run took 15 minutes 13 s, on a machine that was again losing time to its host. It failed three tests that had passed in both runs before.
- The planted bug "the last nonce may be used again" went unnoticed in six seeds. Its port had lost the fault that makes a gateway submit an old nonce. With a gateway killed, it was caught by the first seed in three runs of three.
- `TestCallsThatReadTheBlockDoNotStopARealLane`: the lane had not recovered from its burst after 45 s. **The cause was not traced.**
- `TestAnOutvotedHostRebuilds`: the host with the planted result answered before it was outvoted. **The cause was not traced.** Its replicas may have been slower than it waits.

`scripts/quick.sh` took 2 minutes 35 s in one run, with the compiler's cache warm and no test's result cached.
