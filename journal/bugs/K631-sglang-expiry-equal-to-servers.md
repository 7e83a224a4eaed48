# K631: SGLang ignores an expiry that equals its server's

State: Fixed

An independent test of the SGLang backend found it. Such a request was served pages that had no expiry.

**Cause.** Expiry and copies entered a page's key only if they differed from the server's.

**Fix.** They enter it whenever the request names them. A server's own `expire_s` is also sent, once, for the pages that it reloads or computes again (X38).

**Test.** `tests/engines/test_sglang_terms.py::test_a_requests_term_counts_although_its_server_has_the_same`

**Cost.** Such requests no longer share pages with those that name no terms.
