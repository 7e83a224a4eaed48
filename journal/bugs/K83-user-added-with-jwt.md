# K83: adding a user to etcd 3.4.16 took every lease away

Found by an independent test of the operator's tools.

**How it showed.** With JWT tokens, all nodes were refused with `revision in header is old`.

**Cause.** The client knew only the later versions' words for that error.

**Fix.** It knows these too.

**Test.** `tests/membership/test_logins.py`.

**Cost.** None.
