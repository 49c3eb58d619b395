# Planted bugs without a race

## The problem
`lab/promises` planted 19 bugs in real processes, and gave each six seeds to break its promise. Whether one did was a race, and CI [failed that way](chance-failures.md) several times.
With the simulation's planted bugs, they took about 2,025 s of CPU, or 30% of the slow tests'. Eight of those costs were guesses.

## Options
| | |
|---|---|
| Run the whole check of the promises on the fake clock | Not built. Its faults are signals, real disks and a proxy. The order of goroutines would still decide a catch, and it would save no CPU |
| The simulation for all | It has no drivers, API, relays or history. In a short trial it caught two of six bugs |
| One build with a switch for each bug | Not built. It would save most of the CPU, but each edit would have to keep the right code beside the wrong |
| **Each bug must fail a named quick test, with given words** | Taken |

## What we found
Twelve of the 19 bugs got a new test, after a short search for an old one. No test of `raftlog` noticed a log that stops syncing at 128 KiB, since they keep its files to 1,000 bytes.
The scheduler's tests passed with a read that sees the next position. A last nonce that may be used again only changed a golden log and one test's side effect.

| Catcher | Bugs |
|---|---|
| New, in `lab/cases/basics`: a whole network on the fake clock | 11 |
| New, in `raftlog` | 1 |
| The simulation's seeds | 2 |
| Other tests on the fake clock | 2 |
| Tests of step functions and of the EVM | 3 |

Six bugs still run under the judge too, one of each kind: a wrong answer, a lost save, a stale answer after a return, lost history, a wait, and a looser limit. The wrong runs and the wrong predictions stay as they were.
Those six still have six seeds each, so a race is left in them. We left out the two that were known to be missed most: the forgetful sequencer, and the client that may take all.

**What is lost:** for the other 13, nothing shows any more that the judge would see the bug in real traffic. The lies of `falsify.go` still show that it can fail their promises, except L10, which has no lie.

| | CPU seconds, in one run on busy cores |
|---|---|
| All catchers, nearly all of it for building | 290 to 325 |
| The six on real processes | 603 |
| The wrong runs, and the simulation's bugs, as recorded before | 412 |

So about a third of the CPU is saved. Each of the 13 catchers that run nodes caught its bug in 12 runs of 12.

## A catcher's first failure
Half an hour later, "a host answers from an old disk" no longer failed its catcher, in 12 runs of 12. The fix of bug 266 had added another guard: a host waits until a relay has confirmed its store.
The planted bug now removes that too, and is caught in 20 runs of 20. On real processes, such a miss had looked like chance.

## Five that two runs had hidden
With forerunners and second runs, a wrong finisher is nearly always outvoted, and a pruned writer nearly always told by forerunners. The simulation's faults were too short to get past that.
"An input that is not to be had is taken from its witness" went uncaught for seven minutes, until CI's limit. Four more were not reported in their first 80 to 110 seeds, or only as another failure.
Now one storm in five has a fault for half of its time (`planLastingFault`): a finisher's machine that computes wrongly, or no forerunners, no settlements and relays that have pruned.
The five are caught at seeds 6, 5, 13, 61 and 13. "One run is enough" and "two runs on one machine are enough" show first as a wrong sender, since [the same panel](signers.md) checks that.
Two others, a wrong replay that passes for final and a previous verdict that is not compared, no longer reach a client. The second run outvotes them, so they now expect an objection to a node whose machine is sound.
