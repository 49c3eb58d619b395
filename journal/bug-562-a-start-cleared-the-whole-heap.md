# Bug 562: a starting node sometimes cleared its whole future heap

**Seen** under stress: a lane that usually stays under 300 MiB peaked at 1,598, and a host at 826, before either had done any work. Under a cap on memory such a start would be killed.

**Cause.** Go has no setting for huge pages. So `useHugePages` allocated one block as large as the heap may get, gave the kernel its advice for that, and freed it untouched.
But the runtime clears a whole block if any of its pages has been used before. That happened whenever a collection had just freed the heap's end.

**Fix.** The blocks are 8 MiB each, so only those that lie on used pages are cleared.

| 600 starts of a host | Over 500 MiB | Least; most |
|---|---|---|
| Before | 12 | 65; 834 MiB |
| Now | 0 | 67; 73 MiB |

To advise the addresses after the heap without allocating them would not work, by reading: the runtime maps each part anew as the heap grows, which drops the advice.

**Test.** `process.TestAskingForHugePagesTouchesHardlyAny` peaks at 526 MiB without the fix. It also checks that the kernel has taken the advice.
Its first form passed on the old code, because it returned the used pages to the system first, and those need no clearing.
