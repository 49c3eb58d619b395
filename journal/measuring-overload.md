# Measuring an overload, and the recovery from it

To judge a network at twice its ceiling, bench needed clients that time out, a rate that changes, and a generator that is not itself the limit.
[docs/bench.md](../docs/bench.md#overload-and-recovery) says what the figures mean.

## When a backlog is gone

Bench used to call a backlog gone when the last transaction from before the end of the fault had its receipt. That suits a network which serves new
transactions first. It flatters one that serves in order of arrival, where a second queue forms behind the first. In the model of `recovery_test.go`, a server of 1,000 a second is left with 10,000
and then offered 500 a second. The old ones are done after 10 s, but the queue lasts for 20.

So there is a second condition: no more may be in flight than arrive in 100 ms. By Little's law, that is the most that a network with a mean wait of 100 ms has.
Figures for a backlog from before this change can only be shorter than today's.

For "p99 holds again", demanding that every later second holds would let one stolen second, a minute later, decide the figure. Demanding only that all the
rest holds together would hide six bad seconds in ten minutes. It asks for both the first second and the rest together, and prints the worst second beside them.

## Who notices a time-out

`eth_sendRawTransactionSync` takes a time-out, but a paused gateway never answers it. So the generator keeps the time itself, and also passes the
time-out on, since it can't close a connection that other requests share.

## The generator

It was offered `hot-pool` at 50,000 tx/s for 30 s, with `--resend-after 5s`, against a stub that for 28 s either answered nothing or refused everything. About 1.4 million
were then in flight. The generator had 8 cores, which other work shared. Each figure is one run's p99 of how late new transactions were sent.

| | The stub is silent | The stub refuses |
|---|---|---|
| A timer and a goroutine for each refused transaction, and the lock taken for each new one | 1,350 ms | 20,766 ms |
| One goroutine for all resends, and the lock taken once for all that are due | 35 ms | 30 ms |

The cores were not full, so we blamed the locks: the sender of new transactions got one turn among all the readers of answers and all the timers. The two changes were not measured apart.
A resend is now what goes late when there are too many. With the silent stub, up to 280,000 were due each second, and the latest went 1.1 s late. The generator took 3.2 GiB.
