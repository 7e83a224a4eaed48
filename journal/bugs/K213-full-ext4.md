# K213: a full ext4 disk killed the node, and again after each restart

**Found by.** An independent test of the operator's tools.

**How it showed.** After a backup with `tar` and a full disk, the node died of SIGBUS once small blocks had filled its ledger.

**Cause.** Since [K54](K54-full-ledger-evicts-the-newest.md) the ledger ends in a hole. Reading ahead caches it in pieces of up to 2 MiB, and a write needs
space for its whole piece.

**Fix.** On a disk the node uses only the cells in pieces that are wholly allocated, and the ledger grows by whole pieces.

**Test.** `tests/store/test_growing_ledger.py`, on a real ext4.

**Cost.** On a disk the ledger begins with up to 2 MiB fewer cells. Cells that release 0.5 put into the last piece are safe only
once a start has had room to allocate it.
