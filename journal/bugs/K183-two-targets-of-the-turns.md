# K183: A node's turns miss two of their targets

**Found by** a review of the tests that had been loosened after a failing run.

**How it shows.** Of eight equal jobs on one link, the first should end within 1.5 times its own time on the link,
and ends at 1.79. A node that is short of cores should need under a quarter of the turns, and needs 212 against 189.

**Cause.** Both bounds were loosened when turns were made longer and a fast link was given several at once.

**Not fixed.** Both are targets for speed, and no promise rests on them.

**Test.** `tests/store/test_turns.py` has the first bounds again, as expected to fail, beside the looser ones.
