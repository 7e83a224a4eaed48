# K126: etcd's authentication could not be turned on without a loss

Found by an independent test of the operator's tools.

**How it showed.** Nodes with a login lost their leases while authentication was off, and nodes
without one once it was on.

**Cause.** The client always logged in first, and etcd refuses that while authentication is off.

**Fix.** A client sends a call without a token first, and logs in only when that member asks for a
user. So nodes can be given their login beforehand, and authentication can be turned on and off
under them.

**Test.** `tests/membership/test_logins.py`.

**Cost.** None.

**What is left.** If it is turned on first, etcd locks out the nodes that have no login yet. To the
others those equal nodes that are cut off, which must be evicted after 12 s.
