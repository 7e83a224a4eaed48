# K545: Copies on nodes whose dates differ go by one node's date

**Open in part.** Before any fix, with clocks up to 50 s apart, `audit.terms --skew-s 50` saw 228 late hits in 9,785 operations, the latest by 49 s.
And 17 offloads failed as `no_second_copy`, most of them with an `expire_s` under that difference.

**What is fixed.** A write's own expiry travels as the time that is left and as a date, so that a message which is held up adds no time. The date was the giver's, so a taker that was ahead ended the copy early, or refused it.
For a new write's second copy the giver now converts it, by the date in the taker's greeting. And an `expire_s` of 0 goes into the log as the time 0, which has come on every node.

**What failed (K583).** At first every copy was converted. But a node that restarts with its date behind takes its expired blocks for live, and gave them years on healthy nodes: 120 of 160 were served again.

**What is left.** A stored block that is copied or handed to a node whose date is ahead ends early there, or is refused. Or a block has copies on two nodes, and a later offload gives it an earlier expiry at the one whose date is an hour ahead. The other serves its copy for an hour longer, if it was away during that offload. A node that answers sets the time by its own clock.
If that date is behind, the other copy ends too soon.

**Cause.** An entry of the log has one date for all copies, and no room to say whose clock that is. It reaches a node by any way and after any time, so no sender can convert it.
The other keeper could add an entry of its own. But the earliest holds everywhere, so a second that is behind would then end the owner's block.

**Tests.** `tests/retention/test_wrong_dates.py`, and for K583 `tests/store/test_copier.py`. What is left is in `tests/known_bugs/test_expiries.py`, expected to fail.
