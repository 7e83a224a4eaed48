# K314: a handover brought back the replaced writes of a snapshot

**Found by** an independent test of the fixes for [K5](K5-clock-lost-time.md) and [K187](K187-ranges-move-empty.md).

**How it showed.** A node was put back from a snapshot, noticed it, and its plain keys missed. After a join, the new
node served 74 of 180 with their replaced values.

**Cause.** Suspected blocks are hidden only from requests. The giver copied them, and the taker dated them anew.

**Fix.** A giver offers no suspected block. Two more cases are of the same kind:

- No rank may have told the giver yet. So each question for copies carries the taker's date.
- A taker that is back from a snapshot has forgotten the writes that it took, and would copy the earlier ones again.
  So it takes none if it has come under suspicion since the last map that it followed before the move.

**Test.** `tests/store/test_shelf.py`.

**Cost.** Blocks whose turn comes while a wrong clock is suspected are not copied, placed ones too.
