# K876: `retained` speaks only of the first copy

State: Fixed

**Found by** a review of the manual, as caveat X12. Once the first rack was lost, load could evict a block that had two copies and was reported as retained.

**Cause.** The second node heard of a retention only after the answer, and its refusal changed nothing.

**Fix.** A new write's second copy says whether it found room, and otherwise the first gives its own up. For a stored block, the node asks the other before it answers (`node/copy/seconding.py`).
A second that is silent for 0.25 s allows only renewals, and is told of them on its return. At first its silence allowed anything, and an independent test lost 47 retained pairs that way. This ends X12.

**Test.** tests/simulated/test_retained_pairs.py.

**Cost.** A renewal of pairs takes one more round trip, between nodes. `Known` has one more field, which a node of 0.10 passes over.
