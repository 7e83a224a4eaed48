# K78: no node got a lease again after a restore of an etcd with authentication

Found by an independent test of the operator's tools.

**How it showed.** Every call timed out, while a new client worked.

**Cause.** etcd holds a call until its log has reached the index in the token, and a restore starts
the log again. The client kept its token through any number of timeouts.

**Fix.** After a failure the client first calls without its token. If the member answers that and
then holds the call with the token, the token is dropped. Dropping it at every timeout would start a
storm of logins after each outage.

**Test.** `tests/membership/test_logins.py`.

**Cost.** One more call after each failure.
