# K138: a damaged list un-retired a generation, and made `retire` fail for good

Found by an independent test of the store node.

**How it showed.** `kvpact.retired` was overwritten with noise. The node then stored a retired
generation, and refused every retirement.

**Cause.** A node that started afresh trusted the list that had just failed its digest. 65,536 false
ids pushed the true ones out.

**Fix.** `kvpact.checks` holds a checksum of each id, and a fresh start takes only those that match.
The copy in `/dev/shm` comes first.

**Test.** `tests/store/test_retired_lists.py`.

**Cost.** 256 KiB in the directory, and a second sync for each retirement.
