# K610 and K611: Two holes in the expiries that a node is owed

**Fixed.** Both were found by reading the change for [unseen writes](../unseen-writes.md).

**K610.** Only 64 offloads' expiries went ahead of a new link's work, and 64 more at each tick. So after a longer outage the replica itself read writes past their time.
The probe now lasts until all have been sent, and each lot follows the answer to the last. With 54,000 owed (24 MiB), a real node came back into use after 4.6 s, in one run on two cores.
The test is in `tests/simulated/test_unheard_nodes.py`.

**K611.** If an owner was silent and both its seconds held a part of a chain, the walk forgot that the owner had not answered. It called the other blocks `absent`, and owed that node no expiry.
The test is in `tests/transfer/test_routes.py`.
