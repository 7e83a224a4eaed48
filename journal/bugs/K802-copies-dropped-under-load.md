# K802: a busy server drops `kvpact_copies`

State: Fixed

An independent review of the adapters' fixes found it. The loss of one node cut six of eight prompts short.

**Cause.** Stored blocks got their second copy only from the request's own offloads.

**Fix.** Those may be shed or fail. So when the request ends, the workers reload the blocks into the pool and offload them from there. Spare keys get theirs in the same way.

**Test.** `tests/engines/test_vllm_amendments.py::test_copies_are_made_although_the_requests_own_offloads_are_shed`

**Cost.** The blocks of each request with `kvpact_copies: 2` are read once more.
