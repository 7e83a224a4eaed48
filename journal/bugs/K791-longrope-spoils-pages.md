# K791: with longrope, a long prompt spoils the pages of short ones

State: Fixed

An independent test of the connectors found it. A server that had seen no long prompt reloaded a system prompt, and answered wrongly.

**Cause.** SGLang picks the factors by the furthest position in the batch, which no page's hash covers.

**Fix.** A server shares nothing if it has such a rope and a request can be that long. So it does not read what earlier releases stored either.

**Test.** `tests/engines/test_sglang_requests.py::test_longrope_shares_pages_only_if_no_request_can_be_long`

**Cost.** Such servers share no pages.
