# Compiled traces

**Problem.** The [first design](straight-line-programs.md) recorded whole paths through a transaction. On Uniswap V3 it finished 2% of the
runs, and a miss cost more than the interpreter alone: 122 µs against 99. Traces now run from one branch to the next, and paths share them.
The design is in the comment of package `compiled`. The same workload takes 33 µs, and every run is a hit.
