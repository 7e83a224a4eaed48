# K1250: Each erasure reads all expired room again

State: Fixed

**Found by** an independent test. `unwiped_expiry_seconds` jumped to 89,553.

**Cause.** An erasure's wipe spared expired entries, and noted their ends again.

**Fix.** Both kinds of wipe now spare [the same writes](../lifetimes.md).

**Test.** `test_an_erasure_does_not_forget_which_have_gone` in [test_expired_bytes.py](../../tests/retention/test_expired_bytes.py).

**Cost.** None. A start still notes the ends of all that it lists, since it cannot know which were wiped.
