# K870: one request's wait for a prefill holds up the offloads of all answers

State: Fixed

An independent test of the connectors found it. For 9.4 s no finished request's last blocks were stored, and with a small cache they were dropped.

**Cause.** Those blocks go in order, and the first in line still had a match that waited for another server.

**Fix.** The others pass it. Also, a prefill whose blocks expire at once no longer tells its decoder to wait for them.

**Test.** `test_a_request_that_ends_during_its_wait_holds_up_no_other_answer` and the next, in `tests/engines/test_vllm_remote.py`.

**Cost.** None.
