# Bug 548: `weft time confirm` failed after a minute with only "context deadline exceeded"

**Fixed.** A tester found it on real processes.

After a loss of power, the command was run without `certs/ca.key`. The leader said why it refused, each time. But the command made one more try after its time was up, and reported that one.
It also said only that no sequencer leads, if the log waited for the answer to another question.

It now reports its last whole try, and points to `weft confirm` if a sequencer has another question. It still waits for the minute, since a leader or the evidence may come. The test is `TestConfirmingTheTimeSaysWhatHasKeptItWaiting`.
