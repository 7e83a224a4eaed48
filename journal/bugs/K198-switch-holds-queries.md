# K198: After a new weight version, a frozen executor held each of SGLang's queries for 2 s

**Found by** an independent test of the engine adapters.

**How it showed.** Queries with a deadline of 0.07 s took 2 s each, one after another.

**Cause.** Every call first tried the switch again, which waited 2 s for a query that had been left open.

**Fix.** A query or a read waits 50 ms for a switch, and otherwise misses. Only a backup waits 2 s.

**Test.** `test_a_switch_that_waits_for_a_frozen_executor_holds_no_query` in
`tests/engines/test_sglang_stretches.py`.

**Cost.** A query just after a switch may miss.
