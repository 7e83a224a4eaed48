# K880: one query with an odd recipe stops the gateway for over 15 s

State: Fixed

An independent test of the connectors found it. Even `/livez` got no answer.

**Cause.** Prompts were hashed on the event loop, and only the store's blocks were bounded, not the engine's hashes.

**Fix.** A query has at most 262,144 of those, and is hashed in a thread.

**Test.** `tests/routers/test_gateway.py::test_a_query_that_is_long_to_hash_is_bounded_and_holds_up_no_other`

**Cost.** A hand-over between threads for each query. It was not timed.
