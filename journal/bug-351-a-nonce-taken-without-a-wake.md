# Bug 351: a job slept on although the log had taken its nonce

Two of 1,000 simulated seeds failed the pool's own check, with "could go on, but waits for its sender". In both, the sender's `free` had passed a job that waited for its nonce, while `next` had not, as happens behind a void attempt.

An answer of the log about a sender always raises `free`. But it woke jobs only if it also raised `next`, or if nothing else had been heard of that sender meanwhile. By the code, the job then slept until a later answer. That is a wait, and no wrong answer.

`raiseFree` is now the only place that changes `free`, and it wakes those jobs. Both seeds then passed. The bug has no test of its own: the simulation checks this invariant, and meets the case seldom.
