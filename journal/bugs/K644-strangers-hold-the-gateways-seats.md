# K644: Callers with no token held all of the gateway's seats

State: Fixed

**Found by** an independent test of tenants and routers. A router with the token was disconnected 8 times of 8.

**Cause.** Seats were given before any token was seen, and never taken back.

**Fix.** One server in `net/http.py`, framed by h11, now serves the metrics and the gateway on one thread. The oldest caller that has not been let in gives way, and each of its requests has one deadline.

**Test.** [test_http_strangers.py](../../tests/security/test_http_strangers.py), seen to fail without the fix.

**Cost.** As K643.
