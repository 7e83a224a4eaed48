# K948: a drive that never opened earns its node most of the store

State: Fixed

An independent test of the fix for [K918](K918-more-memory-overflows-the-drives.md) found it. No release has it.
A node joined with a large drive that had no room. It was given 84% of the store, and 96 of 400 chains were evicted.

**Cause.** Its share went by the size that it was started with.

**Fix.** That fix was undone.

**Test.** None of its own, since the code has gone.
