# K915: only 128 of SGLang's retentions wait for their pages

State: Fixed

A review of the manual found it, as caveat X16.

**Cause.** Each held a waiting match, which takes room in the executor's queue.

**Fix.** A retention is repeated for 10 s while pages are missing, and holds no call in between. This ends X16.

**Test.** `tests/engines/test_sglang_terms.py::test_any_number_of_retentions_wait_for_their_backups`

**Cost.** Up to six matches and lookups for such a request, where it made three calls.
