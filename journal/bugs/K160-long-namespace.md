# K160: ranks with a long namespace never linked

**Found by** an independent test of the client. With a layout of 17 KB, they said only "connection reset by peer".

**Cause.** The greeting held the whole namespace and every rank's address, and must fit 16 KiB.

**Fix.** A long text goes as its beginning and a digest.

**Test.** `tests/client/test_long_namespaces.py`.

**Cost.** None.
