# Bug 633: the only gateway was never healed if its replacement failed too

**Fixed.** A model that tested healing found it, on real processes.

With one gateway, which is the default, its machine died, and then that of its replacement. No third was ever made.

The healer removed a node only while another of its set was ready, even a new gateway that had never run. So the repair never ended. An only lane or relay did the same, and so did a group whose hosts were all full.

A new node that is not ready may now go without a ready peer (`canDoWithout`), if it is no host, or if another host's store can be copied. A relay's removal still passes the leader's own check that another relay has the log, and each sequencer has one.
The folder stays until the whole set is ready. "If it has never been ready" was turned down as the rule, since a new leader can't know that.

The tests are `TestTheOnlyNodeOfARoleIsHealedThoughItsReplacementFails` and `TestAFullGroupIsRescuedThoughAReplacementDies`. The model's check of each removal allows just these cases more.
