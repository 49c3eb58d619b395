# Bug 76: five tests failed by chance on busy cores

## How it showed

On four busy cores, none of three runs of the suite passed: two of `go test ./...` and one of `scripts/race.sh`.

## Causes and fixes

No limit, rate or seed was changed.

| Test | Cause | Fix |
|---|---|---|
| `submit`: `TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings` | The system's. A lead waited for ever for an input from a group that answers only pings | That is bug 36, which has its own file |
| `host`: `TestGroupsThatCannotHearEachOtherStillCountEveryEntry` | The test's. It demanded a recomputation, but a host recomputes only if the settlement is late, and gateways now settle these entries promptly | It first runs as before, with settlements. Then it withholds them from both leads and stops their replicas, so that each must recompute. It demands the same counts, and the same check at the end |
| `e2e`: `TestIndexers` | The test's. It let the load rest only for Ponder, and so asserted a speed of the other two indexers. They lacked it when other packages' networks took the cores | The load rests for any indexer that has been catching up for 10 s. This changes the workload, but only where the old one asserted a speed: each indexer must still have exactly the senders' events. It is a slow test now |
| `e2e`: `TestADappBesideAStranger` | Starved by other packages: Ponder was still starting after two minutes | It is a slow test now, and otherwise unchanged |
| `lab/chaos`: `TestSeeds/5` | Starved too: a bystander must be served within 5 s, whatever else takes the cores | It is a slow test now, as `TestASeedWithTheHostileClient`, with the same seed and checks |

A *slow* test is in a file with the build tag `slow`. `go test ./...` leaves it out, and `.ci/run` ends with `scripts/slow.sh`, which runs each such test in a process of its own,
on four cores that no other test has.

## Tests

The host's test passed 20 runs of 20 under the race detector, on four cores that other work kept busy. The three slow ones passed on such cores too, in 56 to 104 s.

## Cost

The README's `go test ./...` no longer runs those three. CI does.
