# K691: retention misses spare keys

State: Fixed

An independent test of the vLLM connector found it. A retained prompt's reload was lost once other prompts had filled the node.

**Cause.** Only the match carried `retain_s`, so it retained the fillers.

**Fix.** Each match or renewal that retains is followed by a lookup that retains the spare keys.

**Test.** `tests/engines/test_vllm_amendments.py::test_retention_reaches_spare_keys`

**Cost.** With windows and retention, one more lookup for each match.
