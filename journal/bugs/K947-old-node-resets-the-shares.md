# K947: a node of 0.10 puts the shares back to memory, which evicts

State: Fixed

An independent test of the fix for [K918](K918-more-memory-overflows-the-drives.md) found it. No release has it.
In a store with uneven drives, a node of 0.10 started and was kept out, or a member went back to 0.10. Up to 237 of 800 chains were evicted.

**Cause.** Editors went by memory while any such node ran, since it might edit too.

**Fix.** That fix was undone.

**Test.** None of its own, since the code has gone.
