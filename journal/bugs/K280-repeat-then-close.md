# K280: blocks are withdrawn although every rank repeats, if the ranks then close

**Open.** Found by an independent test of the client. It takes the misuse of [K1](K1-reused-name.md), and costs a miss.

**Cause.** A rank that closes, or is between two epochs, stops asking whether its peers repeat the call too. It cannot know then that the
blocks are sound, so it withdraws them. A `close()` could wait out the second; that has not been tried.

**Test.** `tests/simulated/test_withdrawals.py`, expected to fail: one for ranks that close, and one for an executor that has just died.
