# K911: an answer that ends at a stop string has no `kvpact_error`

State: Fixed

An independent test of the connectors found it. A prefill's answer lacked it too.

**Cause.** The API server ends such a request by itself, and the error came only with the scheduler's last output.

**Fix.** Every output carries the error that holds so far, and the one that ends the answer counts.

**Test.** `tests/engines/test_vllm_terms.py::test_an_error_comes_before_the_end_since_a_stop_string_may_cut_the_answer`

**Cost.** One look in a dictionary for each output.
