# K201: a rightful rank is turned away for good while its address is silent

**Found by** a reading of the code, and shown on real ranks behind a proxy that swallowed connections.

**How it showed.** Where ranks know each other by different names, `wait_ready` raised `ReplicaError`, "another replica".

**Cause.** A rank dials its own address for a caller, to see whether the caller is there. Any end of any such dial
counted as a no: a timeout, a name with no address yet, or a dial that had begun before the caller did.

**Fix.** The refusal is final only after a dial that was made for this caller has been answered or refused.

**Test.** `tests/client/test_finding_ranks.py`.

**Cost.** A stranger whose rank's address stays silent gets `TimeoutError`, with the same words, and not `ReplicaError`.
