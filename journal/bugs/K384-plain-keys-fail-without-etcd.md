# K384: While etcd is down, plain keys fail and are not refused

**Open.** Found by an independent review of [the places where the manual promises less](../weaker-promises.md).

**How it shows.** In an outage of 22 s, 8,263 blocks with plain keys failed as `node_unhealthy`, and none was
refused. The brief wants a pressure signal.

**Cause.** A rank refuses work only while all nodes are sick, and these still serve placed keys. No fix has been
tried.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.
