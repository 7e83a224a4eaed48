# K645: Callers with no token filled the gateway's memory

State: Fixed

**Found by** an independent test of tenants and routers. 100 connections took it from 32 to 652 MiB.

**Cause.** As K643.

**Fix.** One server in `net/http.py`, framed by h11, now serves the metrics and the gateway on one thread. No body is read before the token has been checked.

**Test.** [test_http_strangers.py](../../tests/security/test_http_strangers.py), seen to fail without the fix.

**Cost.** As K643. A Content-Length of over 20 digits now gets 400, and not 413.
