# K695: a request that comes again under its `rid` misses

State: Fixed

An independent test of the SGLang backend found it. The third attempt missed its stored pages, and could not store them again.

**Cause.** Calls were named after the client's `rid`, and a name can be used only once.

**Fix.** The entrance draws a number for each request, which all ranks get, and that is part of the name.

**Test.** `tests/engines/test_sglang_terms.py::test_a_request_may_come_again_under_its_own_id`

**Cost.** None.
