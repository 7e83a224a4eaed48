# K1172: Another user of the machine reads and forges slices in Valkey

State: Fixed

**Found by** an independent test, with the manual's own command for the server. Another user replaced four slices with `valkey-cli`, and they hit.

**Cause.** A rank with no secret needed no tags on loopback, as if that were a boundary between users.

**Fix.** Such a rank now refuses a server with no password, unless `KVPACT_TRUSTED_NETWORK` is set. Asking the kernel who runs the server, as nodes do, proves nothing here: a server of the rank's own user still lets every other user in.
A secret that is made up and kept in the user's home was not built. It would turn every stored block into a miss, and leave the slices readable.

**Test.** [test_loopback.py](../../tests/valkey/test_loopback.py). The other tests of Valkey now set that variable.

**Cost.** Such setups need a password. The rank does not check that the server turns away callers who give none, as one with a named user and an open default user does not.

**etcd.** Another user could take etcd's port on loopback, and hide bans or hand out maps. With no login, TLS or trusted network, a client now asks the kernel who listens there, and sends nothing unless that is its own user.
It asks about the listener, since a connection has no user until it is accepted. An etcd of the same user keeps working with no setting, so other users can still write to it unless its authentication is on; the manual says so.
[test_strange_etcd.py](../../tests/membership/test_strange_etcd.py) has the test.
