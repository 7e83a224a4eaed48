# K77: A frozen executor held every query

Found by an independent test of the SGLang backend. A query with a deadline of 0.07 s was open after
20 s.

**Cause.** The executor keeps the deadlines, and the backend waited for it without limit.

**Fix.** A query is given up just after its deadline. A read cannot be, since the executor would
write to pages that SGLang has reused. So an executor that holds a read 3 s past its deadline is
killed, and its successor ends the read (`waits.py`). A backup still waits for the thaw; no request
waits for it.

**Test.** In tests/engines/test_sglang_stretches.py: `test_a_frozen_executor_holds_no_request`.

**Cost.** The kill fails the replica's other open operations.
