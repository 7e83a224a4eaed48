# K949: with a short write budget, shares by drives leave memory unused

State: Fixed

An independent test of the fix for [K918](K918-more-memory-overflows-the-drives.md) found it. No release has it.
With `--disk-writes 10%`, a node with a larger drive was given 57% of the store. It evicted 143 of 680 chains while the others were 36% full, and a plain upgrade lost up to 25.

**Cause.** Shares went by drives that took few of the blocks.

**Fix.** That fix was undone.

**Test.** None of its own, since the code has gone.
