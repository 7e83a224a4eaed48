# K789: a waiting `drain` that is undone says that it will go on
State: Fixed

Found by an independent test of the operator's tools. It first waited another minute.

**Cause.** It never looked whether the node was still drained.

**Fix.** It ends at once, with an error.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.

The test was seen to fail when the wait does not look whether the node is drained.
