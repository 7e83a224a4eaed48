# K383: New ranks and rebooted nodes need etcd for placed keys

**Open.** Found by an independent review of [the places where the manual promises less](../weaker-promises.md).

**How it shows.** While etcd is down, a rank on a machine that has never used the store does not become ready. The
contract's promise 7 has no such exception.

**Cause.** Its URL names only etcd, so it has no other source of the nodes' addresses. A rebooted node has lost what
shows that it may go on. Nothing was built: it would take seed nodes in the URL.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.
