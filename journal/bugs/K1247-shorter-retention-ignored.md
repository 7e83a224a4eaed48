# K1247: SGLang ignored a request's shorter retention

**Found by** an independent test of the engines.

**How it showed.** On a server with `retain_s` 3600, a request with `kvpact_retain_s: 0` had all its pages retained.

**Cause.** Only a longer retention travelled with a request's pages. Every backup and prefetch had at least the server's.

**Fix.** Any retention that differs from the server's goes with the pages' backup, and a shorter one with the request's prefetch.

**Test.** `test_a_requests_retention_holds_if_it_is_shorter_than_its_servers` in `tests/engines/test_sglang_terms.py`.
