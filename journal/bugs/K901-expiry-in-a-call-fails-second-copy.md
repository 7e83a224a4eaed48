# K901: an offload of two copies fails if its stored block expires during the call

State: Open

An independent check of clients' records found it. The reason is `no_second_copy`, and nothing is lost.

**Cause.** By the code, `Seconds._copy` allows only for the call's own expiry.

**Fix.** None has been tried.

**Test.** `tests/known_bugs/test_second_copies.py`, expected to fail.
