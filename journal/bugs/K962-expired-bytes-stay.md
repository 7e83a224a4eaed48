# K962: An expired block's bytes stay on an idle drive for good

State: Fixed

An independent study stored 16 blocks with `expire_s=3`. A minute later none hit, and the drive's file had the bytes of all 16. So had the free room of memory, and with it a data directory.

**Cause.** An expiry dropped only the entry in the index. Bytes were overwritten only after a ban.

**Fix.** The wipes of an erasure also run for expiries, 45 minutes after the timer has ended the first. [The design](../expired-bytes.md) has the reasons and the costs.

**Test.** `tests/retention/test_expired_bytes.py`. Its real node runs with the 45 minutes cut to 2 s.
