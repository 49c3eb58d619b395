# The check of the promises on version 3

`lab/promises -strict` ran every scenario with seed 7301, at `c2f7ea0e`. It found bugs [501](bug-501-a-call-fetched-codes-one-by-one.md) and [503](bug-503-a-lane-without-hosts-stays-named.md).
