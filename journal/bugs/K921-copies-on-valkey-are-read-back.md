# K921: two copies on Valkey are tried for a minute, with no error

State: Fixed

An independent test of the connectors found it. One prompt was read back 18 times in 20 s.

**Cause.** The connector repeated a copy that Valkey can never make.

**Fix.** It is not tried, and the answer has a `kvpact_error`.

**Test.** `tests/engines/test_vllm_amendments.py::test_on_valkey_an_answer_says_that_there_is_no_second_copy`

**Cost.** None.
