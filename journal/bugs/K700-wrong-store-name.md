# K700: one start under another store's name gives that store the node's blocks
State: Fixed

Found by an independent test of membership. 146 of 256 blocks were left.

**Cause.** A node handed over whatever its present map gave to others.

**Fix.** A node that has been in a store refuses to join one of a new name, unless that is empty or has one of its former companions.

**Test.** tests/membership/test_own_store.py.

**Cost.** A node must be emptied before it joins another running store.
