# K545: Copies on nodes whose dates differ go by one node's date

**Open.** Any difference counts. With clocks up to 50 s apart, `audit.terms --skew-s 50` saw 228 late hits in 9,785 operations, the latest by 49 s.
And 17 offloads failed as `no_second_copy`, most of them with an `expire_s` under that difference.

**How it shows.** A block has copies on two nodes, and an offload gives it an earlier expiry at the one whose date is an hour ahead. The other serves its copy for an hour longer.
If that date is behind, the other copy ends too soon, and so does any copy that this node hands over.

**Cause.** An entry of the log has one date for all copies, and no room for the time at which it was made. Any one date is wrong for one of the two clocks.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
