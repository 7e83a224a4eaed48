# K794: retention waits for a request's last page

State: Fixed

An independent test of the connectors found it. Three seconds after a request, none of its stored prompt was retained.

**Cause.** One match did both the waiting and the retaining, and it retains only at its end.

**Fix.** A match that does not wait goes first.

**Test.** `tests/engines/test_sglang_terms.py::test_stored_pages_are_retained_at_once_although_later_ones_never_come`

**Cost.** One more match for each request with retention.
