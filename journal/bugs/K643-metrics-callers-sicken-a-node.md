# K643: Callers of the metrics' port made a node sick, and took 1.2 GB

State: Fixed

**Found by** an independent test of tenants and routers. 15 connections sent 6 MB of headers each.

**Cause.** `http.server` took heads of that size, on threads that share the node's interpreter.

**Fix.** One server in `net/http.py`, framed by h11, now serves the metrics and the gateway on one thread. A head may have 16 KiB.

**Test.** [test_http_strangers.py](../../tests/security/test_http_strangers.py), seen to fail without the fix.

**Cost.** A dependency, h11. Scrapes of one process are answered in turn.
