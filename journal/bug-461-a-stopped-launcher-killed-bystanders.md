# Bug 461: a launcher that stopped killed other children of its process

## How it showed
A tester of suspected bugs saw a running backup vanish, once in 17 runs. The test had started it with `Background`, of `lab/testnet`. The tester guessed the cause.

## Cause
Linux sends a child its `Pdeathsig` when the *thread* that made it ends. Each launcher locked a thread to start its nodes from, and Go ends such a thread with its goroutine, at `Stop`.
But that thread had served other goroutines before it was locked. A process that one of them had started died with it. Only programs that stop a launcher and go on, which means tests, could meet this.

## Fix
One locked thread serves the whole process, and never ends (`launch.Spawn`). `lab/testnet` starts its own children from it too.

## Test
`TestALauncherThatStopsEndsNoOtherChildOfItsProcess` failed 10 times of 10 without the fix, and passed 10 of 10 with it.

## Cost
One idle thread.
