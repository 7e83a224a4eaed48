# K846: `drain --undo HOST:PORT` revives an id that was given up on

State: Fixed

Found by an independent test of the operator's tools. It exited with 0, and the drained node stayed out.

**Cause.** An address stands for its last drained node, and `--gone` had put the dead id last.

**Fix.** An id that is given up on goes first among the drained.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
