# K33: placed keys failed while etcd was away, if it went just after an eviction

**Found by** the project's audit, and shown by an independent test of the operator's tools.

**How it showed.** Some blocks of new chains failed for the whole outage, with every member up.

**Cause.** Ranks had learned the last map from one node. An heir that had not read it did not know its new ranges.

**Fix.** While etcd is away, a node asks four others for their maps about once a second. It takes one that follows
from its own, in the same era and tenure, for placed keys only, and saves it first. With one question at a time,
one seed in 40 took over 10 s.

**Test.** `tests/membership/test_simulated.py`, with the story `last_map`.

**Cost.** Those dials, during an outage.
