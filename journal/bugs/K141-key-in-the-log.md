# K141: a private key was printed

Found by an independent test of the operator's tools.

**How it showed.** With the key itself in `KVPACT_ETCD_KEY`, every program printed it in its error.

**Cause.** The error quoted the variable's value.

**Fix.** It names only the variable, for all three files, since a bundle of certificates may hold a
key too.

**Test.** `tests/membership/test_standing.py`.

**Cost.** None.
