# K384: While etcd is down, plain keys fail and are not refused

Found by an independent review of [the places where the manual promises less](../weaker-promises.md).

**How it shows.** In an outage of 22 s, 8,263 blocks with plain keys failed as `node_unhealthy`, and none was
refused. The brief wants a pressure signal.

**Cause.** A rank refuses work only while all nodes are sick, and these still serve placed keys. No fix has been
tried.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.

**How it ended.** Plain keys need no lease, so they are stored while etcd is down: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_losing_all_of_etcd_for_a_minute_stops_nothing` in `tests/membership/test_outages.py`.
