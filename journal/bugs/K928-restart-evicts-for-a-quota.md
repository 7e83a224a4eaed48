# K928: a node that restarts while the other rack is down evicts for a quota

State: Open

An independent test of the operator's tools found it. A fixed list had racks of three nodes and one, and a tenant with two copies was at 78% of its quota. The large rack was lost and the survivor restarted. Then 72 of 200 chains missed for good. It evicted in six runs of six, and three controls passed.

**Cause,** by the code: nodes do not save each other's racks. `Pairs._weigh` in `node/copy/pairs.py` counts each silent node as a rack, which halves the survivor's part.

**Fix.** None was tried.

**Test.** None.
