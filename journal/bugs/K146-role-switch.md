# K146: A role switch stored decode pages, and ended sharing

Found by an independent test of the SGLang backend. A server switched to decode went on storing.
Switched back, it found none of the fleet's pages.

**Cause.** The role was checked only at start, and the `clear()` that SGLang calls at a switch was
taken for an operator's.

**Fix.** Each call checks the role, and that `clear()` is ignored.

**Test.** In tests/engines/test_sglang_requests.py:
`test_the_backend_is_off_in_the_decode_role_and_shares_again_after_it`.

**Cost.** None.
