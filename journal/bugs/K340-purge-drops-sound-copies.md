# K340: one withdrawal dropped the last instance of a sound prompt

**Found by** an independent test of the fix of [K235](K235-copy-outlives-withdrawal.md). It was in no release.

**How it showed.** A prompt's first node had restarted empty, so only copies were left. A rank of another model then repeated an offload.
The prompt missed, and so did all 40 chats behind it.

**Cause.** A purge dropped every copy in the store.

**Fix.** It names the withdrawn blocks, and a node drops only their copies. Each withdrawal has a purge of its own.

Memory stays bounded, so all copies still go in two cases: a rank owes over 256 purges at once, or a Valkey server has been given over 65,536 names.
A store node that has been given so many takes no copies with a range.

**Test.** `tests/store/test_withdrawals.py`, `tests/membership/test_withdrawal_in_a_map.py` and `tests/valkey/test_withdrawal.py`.

**Cost.** A purge carries 16 bytes a block to every node.
