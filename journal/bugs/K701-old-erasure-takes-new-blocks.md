# K701: an old erasure that is brought back to an emptied store takes newer blocks
State: Open

Found by an independent test of tenants. All nodes and replicas of a fixed list had lost the log. A machine that remembered an erasure then had blocks erased that were stored after it.

**Cause.** A write gets the last era that its node knows, which is 0 again.

**Left to try.** No fix was built. The entry of K686 begins an era without erasing. A node with an empty log could add one for all tenants, with its date.
A date that is ahead would then shield blocks from an erasure by 0.10, or from one that the node hears of late, so that needs level 12 and care.

**Test.** Its script, among tests/known_bugs.
