# Bug 660: a machine that was away while every sequencer was replaced stayed silent

**Fixed.** A model that tested healing saw it in the code.

`weft up` asked only the sequencers of its own file. Its nodes found the new ones through any node, but the machine was never heard again, and took no orders.

While no sequencer answers, it now asks one other node each second for a newer list, as the operator's tools do. It takes from that only whom to call. Its own nodes still change by a sequencer's word alone.

The test is `TestAMachineThatWasAwayWhileEverySequencerWasReplacedTakesOrders`, in `lab/cases/operator`.
