# K786: a drained node that returns while etcd is away never exits
State: Fixed

Found by an independent test of the operator's tools. It had handed over all its blocks.

**Cause.** Only a process that had seen itself as a member ended, and that map lasted half a second.

**Fix.** Having seen itself as absent counts too.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** None.
