# Whole networks on a fake clock

CI had refused five of its last eight runs, and the last three culprits all ran nodes in one process, on the real clock.
There are over 500 such tests. For 19 runs of 20 to pass, each would have to fail less than once in 10,000, which no hunt by repetition can show.
So they now run in a bubble of `testing/synctest`, where time passes only while every goroutine waits. [Testing](../docs/testing.md#the-fake-clock) says how to write one.

[An earlier try](flaky-tests.md) had concluded that calls between nodes can't run in a bubble, because of the flusher of `rpc`. A design review showed that they can, if each test has a process.

## A process for each test

A channel or timer belongs to the bubble that made it, and a bubble must outlive its goroutines.

| Option | |
|---|---|
| Give the flusher, the worker pool and the start times to a node or a network | Not built. `workers.Go` is called from everywhere, and would need a handle on the hottest paths. It would not reach what libraries keep for a process, such as the channels of the shared zstd coders. One goroutine left over would panic the whole package |
| **Run each test in a child process of the test binary** | Chosen. It costs about 20 ms a test. A panic, a stall or a hang ends only that test, and its dump has only its own goroutines. Every test can be parallel, even those that set the environment |

The `testing.T` that `synctest.Test` gives can't have subtests or be parallel, and the rigs call `t.Parallel`. So the child calls `testing.RunTests` inside the bubble, which gives an ordinary one.
The bubble first sleeps from the year 2000 to the present, since five packages note their start before it begins. `platform/uptime` reads a clock of the kernel's, and is told to follow Go's.

We wanted one line in each test, and have three. A function can end its caller's test only as failed or skipped, so the test itself must return.

## The network in memory

`sockets.Network` comes through `node.Config`, as the disk does. It replaced the variable `rpc.Dial`, which the fault tests had set.
A real node still gets a `*net.TCPConn`, so nothing has changed for each message.

We took no library. `net.Pipe` has no buffer, so two ends that both write would wait for ever. gRPC's `bufconn` is one listener without addresses, so it can't refuse a connection or tell clients apart.
Ours passes `nettest.TestConn`, holds 4 MiB each way, and resets as TCP does.

**A wrong guess: that bytes could take no time.** All but one test passed so. In the load generator's test of real protocols, the set-up never ended, and the process grew to 6.8 GB.
Its dump showed only calls between nodes. Several of the pool's retries wait for nothing but their round trip, and batched calls are not paced by the flusher, so such a loop keeps the clock still. We did not find out which retry it was.
With 100 µs each way the test passes in 6 s. The other tests' CPU did not change.

## What did not pass at first

In the review's prototype 17 of 295 tests did not pass: nine with real sockets, four at a mutex, two with subtests, one that failed and one that never ended.
It did not name the last two. We met exactly one of each kind, `TestASecondBackupMakesUpForALostSnapshot` and `TestOrphansComeInPages`, besides the load generator's.

| What | Cause | Change |
|---|---|---|
| Tests with a bucket, a web server or a WebSocket | Real sockets | Buckets, tools and the load generator take their sockets too |
| Tests with subtests | `synctest`'s `T` | See above |
| 6 tests of `ops/backup` | `keeper.changing` is held while history is followed | `wait.Mutex` |
| 2 of `platform/node`, 1 of `sequencer` | The roster's lock is held while a hanging disk is given its time | `wait.Mutex` |
| `TestAGroupThatTheLogNoLongerReachesTurnsToHistory`, in one run of two | `replica.voting` is held while replicas are asked | `wait.Mutex` |
| `TestStatusSaysWhyTheLogStandsStill`, `TestAHostAsksSlowReplicasAgainBeforeItAnswers` | The tests' own `sync.RWMutex` and `sync.Once` | A `wait.Mutex`, and a channel |
| `TestOrphansComeInPages` took 60 GB | It sent its large request again, without a pause, until the block had ended. Each call's timers kept it in memory | It sleeps for a block. A child now ends at 8 GB |
| `TestASecondBackupMakesUpForALostSnapshot`: "the log ended at 430", but the recovery had 431 | `Rig.Last` took the receipt that arrived last for the highest | It keeps the highest |
| `host`'s tests took 510 s of CPU | `Rig.Pruned` had the relay read the whole log every 10 ms. On the real clock that work had slowed the asking | It asks every 110 ms: 275 s |

### Finding the locks
A lock stops the clock only if somebody wants it at that moment, so passing runs prove little. We looked for the holders instead.
`go test -overlay` gave package `sync` a `Mutex` that notes the fake time in `Lock`, and prints its callers if that has moved by `Unlock`. One run of every test then names every lock that was held while time passed.

It added four that had stalled nothing yet: `health.Monitor`'s, `raftlog`'s `saving`, the lent reader's in `objects`, and a `sync.OnceValue` in a test.
Reading added six more that are held during a call or for the disk. None of these is on the path of an ordinary transaction. `wait.Mutex` is a channel.

Those that are left:

| Held while time passes | Why it stays |
|---|---|
| `crypto/tls`'s locks for reading, writing and the handshake; `net/http`'s for a body | `rpc` has one reader and one writer for a connection, and a handler reads its own body |
| A `sync.OnceFunc` in `replica.advance` | Only one goroutine calls it |
| A WebSocket's `queue`, while its client does not read | Every reply takes it, and we did not measure what a channel would cost there. The two tests that reach this stay on the real clock |

## Time and CPU

One run of each, on six cores of a machine that was busy with other work, three packages at a time. The real clock's runs are the same tests with `clocktest.Run` switched off.
They also counted coverage, and could run six parallel tests at once, against four.

| Seconds | Real clock | Its CPU | Fake clock | Its CPU |
|---|---|---|---|---|
| `host` | 233 | 209 | 111 | 267 |
| `ops/backup` | 303 | 279 | 125 | 350 |
| `sequencer` | 347 | 92 | 35 | 70 |
| `ops/roles` | 288 | 60 | 28 | 45 |
| `history` | 162 | 54 | 25 | 35 |
| `history/catalog` | 86 | 7 | 2 | 4 |
| `gateway/{chain,submit,filters}` | 98 | 21 | 10 | 16 |
| `platform/{node,peers,snapshot}` | 51 | 7 | 3 | 7 |
| `relay` | 14 | 17 | 11 | 18 |
| `ops/teamadmin` | 17 | 11 | 2 | 5 |
| **Sum** | **1,599** | **757** | **352** | **817** |

The waiting is gone, and the work is not. `hosttest` keeps a load running, and its senders never slow down now, whatever the machine. So `host` and `ops/backup` use a quarter more CPU.
For the same reason the race detector costs them more: eight of `host`'s tests took 164 s of CPU under it.

## What the fake clock no longer reaches

With both clocks we counted the statements that these packages' tests reach in `internal/`, leaving out `model` and `evm`: 27,182 on the real clock, and 26,930 on the fake one. 290 were reached only on the real one, and 38 only on the fake one.
About 80 of the 290 need a real socket. Most others are what a node does when it is late: the lane runs attempts again that have missed their block, a host hurries its relay, a peer is suspected.
We traced one test, `TestEveryTransactionOnAHotKeyComesBackFromTheLane`. It still breaks the chain and has it repaired, as it says. On the real clock it also ran late attempts again, in two runs of three.
Lateness that comes from work is left to the simulation, where work takes time, and to the tests on real processes.

## Stalled, on busy cores

`scripts/stalled.sh 10` ran 549 tests ten times each, 96 at once on six cores, each stopped for 2 s in every 2.3. **5,480 runs passed, and none failed.**
The last ten runs, of four long tests of `ops/backup`, had not ended when we stopped it after 48 minutes, so those tests passed 5, 7, 9 and 9 times. The 29 tests of `jsonrpc` and `objects` were moved later, and passed 15 times each on the same busy cores, without stops.

**Our mistake:** we had also moved the console's two tests in a browser. They passed only because they skipped without Chromium. Once that was installed they failed or hung, since a browser can't reach a network in memory,
and they held up a run of CI. They are slow tests on the real clock now. The watch for stalls missed the hang, and we did not trace why. Listeners in memory now get ports above the ephemeral range, so that a real client with such an address meets nobody.

**After [the merge](the-merge.md),** the faster design's 52 tests that run nodes were all on the fake clock. `lab/bench` had slipped past the rigs' check, since its fake gateway was a plain `httptest` server. Its 17 tests on that gateway are moved too.
That gateway now takes a millisecond for a send, or a closed loop would never let the clock move. Stalled, the 52 and all 18 of `lab/bench` passed three times each.

## The race detector crashed on the fake clock
In the first full run on a quiet machine, one test of `host` ended with a segmentation fault inside the race detector, as the bubble ran a timer.

**The cause is in Go 1.26's runtime.** All of a bubble's timers share one context in the detector. A timer that is already due when its channel is read runs on the reader's thread (`maybeRunChan`). So two threads can use that context at once.
Eight goroutines that read `time.After(0)` in a loop crashed five times of five on four processors, and never in five on one. That is now `TestTimersThatAreDueAtOnceDoNotCrashTheRaceDetector`.

| Option | |
|---|---|
| Run a child again if it crashed so | It would hide real crashes, and a corrupt detector need not crash |
| No fake clock under the detector | It brings back the failures by chance, where nodes are slowest |
| **One processor for each child, under the detector only** | Taken. A timer runs without preemption, so none overlap. The detector goes by what orders two accesses, and not by their meeting in time |

**The cost.** Pools that are sized by `GOMAXPROCS` have their least size there, so in history's writer and a few others the detector sees one worker and not several. The same tests still run on all cores without the detector.
The small tests that call `synctest.Test` themselves have no child, and keep the exposure that they always had. None is known to have crashed.
