# K177: nodes that restarted while etcd was full were evicted once it had room

Found by an independent test of the operator's tools.

**How it showed.** Under the NOSPACE alarm three nodes restarted. When it was disarmed, they were
evicted though they ran.

**Cause.** A full etcd answers reads and renews leases, but lets nobody register. The editors
counted that time as silence.

**Fix.** The transaction that begins each snapshot has a put in its branch that is never taken,
which a full etcd refuses. The node then asks again without it, and starts every count of silence
anew.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** One more call a round while etcd is full.
