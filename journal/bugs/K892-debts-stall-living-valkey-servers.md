# K892: With one Valkey server dead, debts stall the others

State: Fixed

**Found by** an independent test of the fixes. At 200 prompts a second with a shorter `expire_s`, most offloads failed after 15 s, and calls took 4.8 s.

**Cause.** K835's fix made the log grow with every call. Each call's entries were saved by themselves, every executor then read the whole log back, and the machine's copy was rewritten without a break.

**Fix.** A link saves all entries of one round trip together. The library counts what its own entries were saved as, so only others are read. The machine's copy takes at most a tenth of a core.

**Test.** test_every_write.py. It was seen to fail if the library is not told what its entries were saved as. It does not cover the other two parts.

**Cost.** In that run only the dead server's share now fails, and the slowest call takes 0.46 s, against 0.08 s with no debts (*once*). A long log reaches the machine's copy a moment later.
