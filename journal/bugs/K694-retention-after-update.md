# K694: the first short request after an update is not retained

State: Fixed

An independent test of the SGLang backend found it. Its pages were stored, and none was retained.

**Cause.** The executor switched generation only in a storage thread's next call, and retention was dropped until then.

**Fix.** A thread makes the switch, and then the call.

**Test.** `tests/engines/test_sglang_terms.py::test_the_first_request_of_a_generation_retains_its_pages`

**Cost.** None.
