# K693: pages behind a lost prefix are not retained

State: Fixed

An independent test of the SGLang backend found it. After one failed backup of a system prompt, none of its chats was retained.

**Cause.** Such pages have plain keys, and retention was only a match.

**Fix.** A lookup retains the plain keys too, and a request's retention goes with the next backup of each of its pages.

**Test.** `tests/engines/test_sglang_terms.py::test_pages_behind_a_lost_prefix_are_retained`

**Cost.** One more lookup for each request with retention, which asks all nodes.
