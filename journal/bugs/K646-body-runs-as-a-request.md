# K646: A GET's body ran as the next request

State: Fixed

**Found by** an independent test of tenants and routers. On a reused connection one tenant got another's answer.

**Cause.** The body was neither read nor refused.

**Fix.** One server in `net/http.py`, framed by h11, now serves the metrics and the gateway on one thread. A connection ends after any request of which some is unread.

**Test.** [test_http_strangers.py](../../tests/security/test_http_strangers.py), seen to fail without the fix.

**Cost.** None.
