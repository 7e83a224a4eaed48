# K829: A scraper that reused its connection failed

State: Fixed

**Found by** an independent test of the fixes. Its second scrape met a closed connection.

**Cause.** K643's fix kept connections of the metrics open, and closed them after 5 s.

**Fix.** Each such answer says that the connection ends, as it did in 0.10.

**Test.** [test_http_strangers.py](../../tests/security/test_http_strangers.py), seen to fail without the fix.

**Cost.** None. A request of HTTP/1.1 with no `Host` still gets 400.
