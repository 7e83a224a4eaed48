# K48: a restored data directory vouched for a restored etcd

Found by an independent test of the operator's tools.

**How it showed.** etcd and a directory were restored, and that node was started twice before etcd
was back. Half of all keys hit with replaced bytes.

**Cause.** The first start ignored the old `kvpact.map`, but left it in place. The second resumed
the new, empty arena, and took the file for its own.

**Fix.** A memory names the arena that it was saved with, and its eras count with no other. It is
saved at the start, which also stamps the file of an earlier release.

**Test.** `tests/membership/test_standing.py`.

**Cost.** None. The file gains fields that earlier releases ignore.
