# K545: Copies on nodes whose dates differ go by one node's date

State: Fixed

**How it ended.** [Only a timer deletes, and a date only hides](../timer-and-store-date.md). A copy takes along the time that is left on the giver's timer, and the store date of its end. Neither node's own date matters. The tests are in `tests/simulated/test_dates.py` and `tests/store/test_copier.py`.
The parts about earlier times and debts went with [shortening](../fixed-expiries.md).

The rest of this page is about release 0.11.

Before any fix, with clocks up to 50 s apart, `audit.terms --skew-s 50` saw 228 late hits in 9,785 operations, the latest by 49 s.
And 17 offloads failed as `no_second_copy`, most of them with an `expire_s` under that difference.

**What is fixed.** A write's own expiry travels as the time that is left and as a date, so that a message which is held up adds no time. The date was the giver's, so a taker that was ahead ended the copy early, or refused it.
For a new write's second copy the giver now converts it, by the date in the taker's greeting. And an `expire_s` of 0 goes into the log as the time 0, which has come on every node.

**What failed (K583).** At first every copy was converted. But a node that restarts with its date behind takes its expired blocks for live, and gave them years on healthy nodes: 120 of 160 were served again.

**A node that was away** took an earlier time by the date of the node that kept the debt. If that was behind, it took none. An executor now measures how the clocks differ, and the debt is entered for each absent node's clock.
At first it took only the least that they may differ by, and so missed a write made just before the call. It now takes both bounds. Clocks within 0.25 s count as one, so a write that close to the call can still be missed.

**A shortened block** that moved to a node that is behind lasted longer there, since the log has its time only as a date. A copy now takes that time as its own expiry.

**What is left.** A stored block that is copied or handed to a node whose date is ahead ends early there, or is refused. An earlier time is one date for all copies of a write, so the slowest clock among their nodes ends them all.
A write that moves before its verdict has only that date. A debt goes by the clock that its executor last saw on the absent node, or by the other nodes' if it never heard it. This is X6.

Argument: In one run the taker's date is an hour ahead. In the other the giver has rebooted with its date an hour behind ([K638](K638-restart-after-a-clock-step.md)), and the block has expired. The two nodes see the same, so the copy misses.
This excuses the early end of a copy alone.

**What failed for a node that was never heard.** No call lies in the future, so the paying node moved such a debt back to its own present. In the simulation a node that was 100 s behind then ended the write sooner,
but still late by its absence. One that was an hour ahead went on serving it, since it takes the write for later than the call. It was not kept.

**Left to try.** An entry could name the node whose clock it goes by, but it has no room for that.

**Tests.** `tests/retention/test_wrong_dates.py`, `tests/simulated/test_absences.py`, and for K583 `tests/store/test_copier.py`. The early end and the node that was never heard are in `tests/known_bugs/test_expiries.py`, expected to fail.
