# K928: a node that restarts while the other rack is down evicts for a quota

State: Fixed

An independent test of the operator's tools found it. A fixed list had racks of three nodes and one, and a tenant with two copies was at 78% of its quota. The large rack was lost and the survivor restarted. Then 72 of 200 chains missed for good. It evicted in six runs of six, and three controls passed.

**Cause.** A node that had just started worked out its part of a quota from what it did not yet know. It counted each silent node as alive, and as a rack of its own, which halved the survivor's part.
The same mistake struck a node that had stood in for others, one that was called before it had seen the caller's rack, and one that did not yet know its list.

**Fix.** A listed node starts with the whole quota as its part for pairs. It works out the real one only once each other node has greeted it, or has been silent for 10 s. A node that knows no list evicts no pairs for a quota.

**Test.** tests/simulated/test_parts_of_quotas.py. The script that found it passes in all three forms.

**Cost.** After a restart while another node is down, a tenant with two copies can be over its quota for about 12 s.
