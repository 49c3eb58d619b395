# Shocks, timed

`lab/shocks` ran `hot-pool` with three gateways and round trips of 2 ms, at 70% of the ceiling, on one machine with 32 cores. Every receipt was checked, and nothing failed.

**The first machine was not quiet:** its processors waited for their host for four to eight seconds in each, its ceiling was 16,000 tx/s, and p99 was 100 to 300 ms without any shock. The second had a ceiling of 29,000. Each figure is one run, unless three are given.

| Shock | Target | Machine | Measured | Met |
|---|---|---|---|---|
| Twice the ceiling for 20 s, with resends after 5 s | 90% of the ceiling in every second; others' p99 250 ms | First | 101% on average, and 66% in the worst second after the first; 680 ms | No |
| The pool's group pauses for 10 s | Others' p99 150 ms; nothing refused; gone in 30 s | Second, by `weft bench` | 52, 21 and 23 ms in the pause; **368, 336 and 332 while it drains;** none refused; gone in 9.8, 6.7 and 7.2 s | All but the drain's p99 |
| The leader's zone is cut off | No wait over 1 s; p99 100 ms within 3 s | Second | 923 ms; p99 733, 107 and then 70 ms. One later second had 113 | Nearly |
| That zone returns | p99 150 ms | Second | 138 ms. Memory was not measured | Yes |
| The leader gets 5% of a core | Replaced within 2 s | First | One second had a p99 of 994 ms, and the next 512 | Yes, going by the waits |
| The lane does | Likewise | First | 1,590 and 913 ms | Likewise |
| The leader's syncs take 400 ms | Likewise | First | 298 and 265 ms | Likewise |
| A gateway pauses for 3 s | Only its calls and their later nonces wait; p99 is back after 1 s | First | A bystander's p99 was 51 ms. The backlog took 2.5 s | The first half |
| A cold start | p99 150 ms in the first second, and 100 after | Second | 176, and then 38 at most | The second half |

## With forerunners
The network now has three forerunners, and the shocks include a node that is frozen for 60 ms in every 300, for 6 s. Nothing failed, and every receipt was right.

### On a quiet machine
Single runs on 32 cores, with eight groups. **The load was lighter than was meant.** `lab/shocks` found a ceiling of 18,200 tx/s, from ten seconds with a cold start, and so offered 12,700. But the overload then carried 25,400, of which that is only half. The zone's run had 8,500 tx/s, and its ceiling was not measured.

| Shock | Target | Measured | Met |
|---|---|---|---|
| 36,400 tx/s for 20 s, with resends after 5 s | 90% of the ceiling in every second; others' p99 250 ms | 20,400 in the worst second after the first, which is 80% of that run's average; a bystander's p99 392 ms | No |
| The pool's group pauses for 10 s | Others' p99 150 ms; nothing refused; gone in 20 s | 48 ms at most in the pause, and **314 to 630 while it drains;** none refused; gone in 8.5 s, just after the load had stopped | All but the drain's p99 |
| The leader's zone is cut off, and returns | No wait over 1 s; p99 100 ms within 3 s | The longest wait was 533 ms. p99 was 457 for one second at the cut, and 227 at the return | Yes |
| The leader is frozen | As without it, within 2 s | p99 105 and 88 ms, then 45 to 55, against 55 to 64 before | Yes |
| The lane is | Likewise | 96 and 113, then 48 to 57 | Yes |
| A forerunner is | Likewise | 49 to 57 throughout | Yes |
| A cold start | p99 150 ms in the first second | 365 ms, and then 88 at most | No |

A frozen relay or host was not run. None of the misses has been mended.

The drain is the worst. It goes at 24,500 tx/s, which fills the machine, so others wait as in an overload. The window of steady calls looks only at their own wait in the log. [Pacing](#pacing-a-backlogs-release) is the next thing to try, on that window.

**The brake has no part in it.** In a later run, at 9,000 tx/s on 20 shared cores, it held back nothing, and others' p99 was 308 to 622 ms for the 8 s of the drain. The cores were 83% busy, and one steady call in ten waited 100 ms to be ordered, and 90 for its second run.
So only a slower release can help. The patch for that no longer applies, and this is still open.

### On a crowded machine
These are single runs with two groups, on 20 cores that a full CI run had first claim to. The ceiling was 8,600 tx/s when it was measured, and moved with the other work. p99 was often over 100 ms without any shock, so only large effects show.

| Shock | Measured | Met |
|---|---|---|
| 17,200 tx/s for 20 s, with resends | 9,300 to 14,000 in each second, and 12,800 in all; a bystander's p50 377 ms, p99 694 | No, for the bystander |
| The pool's group pauses for 10 s | Others' p99 33 to 84 ms in the pause, and **384 to 1,321 while it drains;** none refused; gone in 11 s, after the load had stopped | No, for the drain |
| The leader's zone is cut off, at 4,200 tx/s | The longest wait was 711 ms; p99 538 and then 62 ms. When it returned, 351, 134 and then 73 | Yes |
| The leader is frozen | p99 249 and 175 ms, then 125 to 193; 158 to 303 afterwards | Can't be told |
| The lane is | 138 and 178, then 77 to 86; 57 to 98 afterwards | It seems so |
| A forerunner is | 97 to 122, then 410 and 399; 93 to 280 afterwards | Can't be told |
| A cold start | p99 214 ms in the first second | No |

A cold start at 11,200 tx/s on four groups and 20 shared cores had a p99 of 279 and 231 ms in its first second once gateways chose their replicas and could forward, and 310 before. That is still a miss.

## An overload with resends
On four shared cores, 15,000 tx/s were offered with a time-out of 3 s. The network carried about 10,400 a second until the median wait passed that, and 7,400 from then on.
Gateways then answered 15,000 calls a second with "unknown". Runs for each receipt stayed the same, hosts were asked for nothing, and under 2,000 jobs waited for a nonce. So nothing feeds itself.

In a like run, reading calls took 18% of the gateways' CPU, and answering them 5%. The generator, which sends the resends, shared the cores too. No single function stood out, so we changed nothing, and [bug 72](bug-72-resends-feed-an-overload.md) stays open.

`TestAnOverloadedLaneGetsLittleThatCouldDoWithoutIt` had come to allow 4% of refusals. That was weaker than the promise, which is that only what has no room is refused. It now demands a full backlog before each refusal, and allows 2%. The pool passed as it was.

## A pause at 70,000 tx/s, on paper
Each of nine gateways would get 78,000 transactions in 10 s. One client may have 120,000 waiting, and about 131,000 calls. The busiest user would have 780 and a bundler 2,200, against 8,192 for a sender.
So the defaults hold up to about 105,000 tx/s, and stay. This was not run.

## Pacing a backlog's release
When a group returns, its backlog fills the queues of the finisher, the log and the hosts, which all calls share. [A patch](patches/paced-release.patch) releases a large backlog at a rate that grows while other calls take under 40 ms, and within 25 s in any case.

| Others' worst p99 in the drain, and how long that took | At once | Paced |
|---|---|---|
| The second machine, in turns | 368 ms, 9.8 s | 153 ms, 9.5 s |
| | 336, 6.7 | 848, 18.5. All receipts stopped for 0.5 s, which we did not trace |
| | 332, 7.2 | 418, 27.1. The host took processors away |
| Four busy cores, 5,000 tx/s | 1,946, 4.7 | 620, 5.6 |
| | 1,093, 4.2 | 651, 10.9 |

The two slowest drains outlasted the load, and that version then fell back to its least rate. The patch no longer does.
It helped in three pairs of five, and met the target in none. So we left it out. It deserves a run on separate machines.

- **A fixed rate,** over 25 s, gave 88 ms where the release at once gave 1,651, in one pair on four cores. But the drain took 22 s in place of 8, and no rate suits every load.
- **Bounding the jobs under way by those that had just ended,** by Little's law, failed. They end in clumps, and each clump let a larger clump go.
