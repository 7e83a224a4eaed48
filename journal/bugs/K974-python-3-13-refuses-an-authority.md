# K974: Python 3.13 refuses a certificate authority that 3.11 accepts

State: Fixed

**Found by** an independent study of deployments. Nodes have the image's Python and ranks their engine's, so one store could be half refused.

**Cause.** The clients of Valkey, etcd and Kubernetes each took the interpreter's default flags. From 3.13 on those are strict, and also accept an authority that is no root, which 3.11 refuses.

**Fix.** `net/tls.py` makes all three contexts, with stated flags. They accept both kinds of authority, so that no setup which works on either version stops working.

**Test.** `tests/security/test_authorities.py` gives the interpreter each version's defaults.
