# K341: on Valkey, a copy of a shared prompt does not follow its hash slot

It is a cost of the fix of [K235](K235-copy-outlives-withdrawal.md), found while that was made.

**How it shows.** After a reshard, keys that name the copy miss. A new match finds the first write, and the copy is made anew.
If the first write is gone too, the prompt and the chats behind it miss until the prompt is stored again.

**Cause.** A server hides purged copies and cannot delete them, so they travel with their slot. The new server cannot tell them from sound ones, and serves neither.

**Not tried.** The slot's handover could carry the old server's passes and purged names.

**Test.** `tests/valkey/test_withdrawal.py`, expected to fail.

**How it ended.** With [write-once blocks](../valkey-write-once.md) a copy has its original's stamp, so the log tells withdrawn
ones from sound ones on any server. Its test passes.
