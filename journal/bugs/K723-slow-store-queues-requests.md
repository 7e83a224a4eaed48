# K723: on a slow store, SGLang's requests wait out each other's deadlines

State: Open

An independent test of the SGLang backend found it. A burst of 40 requests was admitted at one for each deadline.

**Cause.** SGLang makes all queries on one thread, and each deadline began with its query.

**Fix.** A query that was in line behind a slow one counts from when it was queued. Slow means longer than `deadline_margin_s`: always counting so would make a burst miss on a quick store. Queries that are just quicker than that still add up, as do reloads until they are skipped.

**Test.** `tests/engines/test_sglang_terms.py::test_no_request_waits_out_the_deadlines_of_those_before_it`. The test after it is expected to fail.

**Cost.** After one slow query, those that have waited out their time miss.
