# K140: a node of an old release joined an upgraded store

Found by an independent test of the operator's tools.

**How it showed.** It took a quarter of the map, which no rank could reach. As an editor it also
dropped parts of the map that it did not know.

**Cause.** Nothing in etcd named a version.

**Fix.** A record names its node's protocol. Once all nodes have one, an editor adds the lowest to
the key `opened`. Releases up to 0.3 cannot read that key any more, and quote it in their error;
later ones compare it with their own. So nodes can still be upgraded one by one.

**Test.** `tests/membership/test_restores.py`.

**Cost.** To go back to an earlier release, delete that key. Commands of earlier releases fail on an
upgraded store.
