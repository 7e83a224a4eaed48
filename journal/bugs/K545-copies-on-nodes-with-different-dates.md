# K545: Copies on nodes whose dates differ go by one node's date

**Open.** It needs nodes whose clocks are further apart than the manual allows.

**How it shows.** A block has copies on two nodes, and an offload gives it an earlier expiry at the one whose date is an hour ahead. The other serves its copy for an hour longer.
If that date is behind, the other copy ends too soon, and so does any copy that this node hands over.

**Cause.** An entry of the log has one date for all copies, and no room for the time at which it was made. Any one date is wrong for one of the two clocks.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
