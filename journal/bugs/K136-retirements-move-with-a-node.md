# K136: a node took its retirements along to another store

Found by an independent test of the operator's tools.

**How it showed.** A node moved from a store that had retired a generation to one that ran it. Every
replica there stopped being ready.

**Cause.** The directory's list did not say whose it was, and a node only ever added etcd's to it.

**Fix.** The directory's list now belongs to fixed lists alone. A node in etcd obeys etcd, its
memory of that store, and a list in `/dev/shm` that is named after the store's name and origin.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** One more small file. An etcd that is emptied founds a new store, whose retirements must be
repeated.
