# K831: a second `drain --undo` revives a node that was given up on
State: Fixed

Found by an independent test of the fixes.

**Cause.** Since the fix of K651, the command took the last drained node that had had the address, and made it absent. `erase` then failed.

**Fix.** An address that belongs to a node which is not drained names no earlier one. Its id still does.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
