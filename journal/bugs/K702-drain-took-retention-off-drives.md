# K702: A drain left retentions in memory alone that had been safe on drives

State: Fixed

**Found by** an independent test of the disk tier. After a restart of the taker, 760 of 1,088 hit.

**Cause.** The taker confirmed a block once its bytes were committed, whatever its terms there.

**Fix.** It confirms a retained block that was on a drive only once one of its own has saved the retention. For that a drive may fill 40% with
retained blocks. This also ends X11 for retained blocks and a taker's sick drive. Other blocks still go on after 10 s, and so does a move whose
giver's drive is sick. A taker with no drive still uses memory.

**Test.** `tests/disk/test_promises.py`.

**Cost.** A move waits while the taker's drives are sick or that full. It does so also if the giver had the block on a drive and its retention only in
memory.
