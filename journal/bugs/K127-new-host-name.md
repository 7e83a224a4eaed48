# K127: a new host name emptied a node that had resumed

Found by an independent test of the operator's tools.

**How it showed.** The node logged that it resumed, and then that it was another machine.

**Cause.** The host name is part of a socket's id.

**Fix.** The data directory remembers the name that the id was made with. The boot id, network and
socket still have to match. Dropping the name would have changed every id at the upgrade.

**Test.** `tests/membership/test_standing.py`.

**Cost.** Clones of one running machine with one directory no longer differ by a new host name.
