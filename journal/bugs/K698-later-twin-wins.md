# K698: a copy of a directory replaces a paused node, and the original exits
State: Fixed

Found by an independent test of membership, etcd and racks. A third of the blocks missed.

**Cause.** A twin was known only by its record, and whichever had to register next gave way.

**Fix.** A starting node asks the map's address for its id in every store. A record has its process's start, and a node that has been registered takes its place back from a later one.
The copy still serves during the pause, and takes along what it stored then. A paused original cannot be told from the silent old address of a node that has moved, which must not wait.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** A node that moves starts up to 1 s later if its old address is silent. A frozen process that wakes ends its copy however long that has served, so end it before you move its directory.
