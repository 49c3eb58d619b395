# Testing the pool, and long runs

The pool replaced a pipeline whose tests reached into its insides, so those went with it. Many were of promises. This is how
they came back, and what that found. All figures are from a busy machine.

## A scripted network

`txpool/network_test.go` runs real pools, the sequencer's real rules and the real executor on a clock of its own. A test holds
back one kind of question or answer, so a race that once took four sleeps on real processes is three lines, and a minute's wait is free.
Every receipt is compared with the log's, and every witness with the truth. `submit` keeps the few tests that need sockets.

To see whether the tests can fail, thirteen mechanisms were taken out, one at a time. Ten were missed at once. Two more
were once the tests had been sharpened: the block that a submission names, and keeping to one block. The last was deleted (below).

Old tests of mechanisms that no longer exist have no successor: those of the gate's tickets, turns, lobbies and likenesses, the lane's
queue, digests and revived leases, guests and homes, resends that are put off, and the order of a backlog.

## A long run that reads a busy key

33 transactions that compute for about 0.3 s, read a busy pool and then the slot `block.number`, beside 1,000 swaps a second:

| | The swaps' p50 | p99 |
|---|---|---|
| The pool as first written | 14 s | 29 s |
| A long run ignores changes to what it only reads | 39 ms | 142 ms |
| The same, later, on a quieter machine | 6 ms | 24 ms |

The pool's reserves changed during each run, so the run was made again under locks, and then kept them until its block came. But
the reserves did not decide its keys, and a host computes the outcome anyway. So a long run now stands, and is trusted until its first void.

A long run that *writes* the busy key still stops its other writers for about three times its length: beside 300 mints a second,
p50 was 11 ms and p99 0.9 s. Limiting each client's long runs to holding locks for a third of the time changed nothing (11 ms and 1.0 s
without), because the slow class already takes them one at a time. So that limit is not there.

## A long run whose keys follow the block

Aiming further ahead after each late run is not enough. If the block's slot holds a value that the run guessed wrongly, the run is on
time but useless, and the next aims at another block and guesses wrongly again. A job now keeps its block while that is within reach, and
giving it up counts as missing it. Pages of storage hide this on a small contract, so the test withholds them.

## Chaos had stopped catching one planted bug

With nobody adopting orphans, eight rounds of `gateway-void` passed. The script waited for a void and then killed the gateway, but a
leased contract has hardly any, and the pool retries one within milliseconds. It now also strands one on purpose, and two rounds caught the bug three times out of three.

## A backlog that never drained

One chaos run failed with over 100 runnable threads on 18 cores: even reads took 170 ms before the first fault. That looked like the machine's fault, but
the gateway that held the leases had 16,914 transactions queued and idle workers. Attempts took 150 ms, so the backlog's window stayed at 64, which is 430 a
second against 500 arriving. The window shrinks to spare hosts that the backlog is crowding, and here it was not. If attempts stay slow for a second with a
small window, that time now counts as the usual. A first test with a constant delay passed without the fix: its attempts ended in bursts, and the window grew between them.

On real processes with a round trip of 20 ms, that seed passed both with and without the change. So only the scripted test shows the difference.
