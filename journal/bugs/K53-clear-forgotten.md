# K53: A clear was forgotten

Found by an independent test of the SGLang backend. Cleared pages were served again after an update
session or a flush that changed no weight.

**Cause.** The salt was dropped whenever the weights of the cached pages were unknown.

**Fix.** A salt belongs to a fingerprint, for good. A clear while the weights are unknown covers
both the last known and the next.

**Test.** In tests/engines/test_sglang_requests.py: `test_cleared_pages_stay_hidden`.

**Cost.** A new name, or a rollback to the cleared weights, no longer brings sharing back.
