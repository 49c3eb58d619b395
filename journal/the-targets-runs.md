# The target's runs

## The first question
[40,000 tx/s of `peak` failed in its third minute](forerunners-on-separate-machines.md), and we had no record of the machines from before. Was that the machines, or does something in the program grow with time? And where does each role's time go?
So we hold one rate for ten minutes, and note each machine's stolen time and memory every five seconds. One machine can't hold 1,200 hosts at that rate.
