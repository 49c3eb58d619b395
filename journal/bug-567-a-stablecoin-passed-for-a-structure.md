# Bug 567: a stablecoin passed for a structure

**Seen** with `peak` while the forerunners were down: nearly all transactions went through lanes, where about half should.

**Cause.** A swap at its limit is predicted to fail, and may succeed at its position. To find why it was void, the finisher runs it with only one contract's real inputs. The pool's balance without its reserves takes another path too, so the
stablecoin was blamed as a whole, which made every payment hot. A gateway ends such a blame after 10,000 diverted calls, but the next such swap renewed it.

**Fix.** No loose contract is blamed as a whole. The lane does not follow its values, so nothing would be gained. If it really steers, its account runs into debt, and it is then no longer loose.

**Test.** `txpool.TestAVoidOnLooseValuesMakesNoWholeContractHot`.
