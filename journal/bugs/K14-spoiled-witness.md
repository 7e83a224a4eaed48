# K14, K174: a node restarted empty though nothing had happened to its blocks

**Found by.** Independent tests of the store node and of the operator's tools.

**How it showed.** After a `chmod` of the witness; after any write-back, if `/dev/shm` was on a disk (K174); and
after a stop while the node dropped the blocks from before another server.

**Cause.** The witness was sealed with its change time, which a restore moves, but much else does too. And the
ledger did not know which blocks were to go, so it was spoiled until all had gone.

**Fix.** The witness counts the node's writes, and an empty file has that count in its name. A restore cannot take a name
away by writing over files, and one that removes it makes a new file, which the seal shows. The time of displacement
is kept in the witness, under the ledger digest, and a plain key that is older goes when it is next asked for. So there is
no sweep, and placed keys, which the sweep had dropped too, stay.

**Not chosen.** A hole or spare pages in the witness, which `cp` does not keep: tools that write only changed bytes
do keep them. System V shared memory: it does not outlive a container.

**Test.** `tests/store/test_witness.py`, `test_tidying.py` and `test_node.py`.

**Cost.** Format 5. With a directory, one `rename` for each batch of writes that becomes complete. After a
displacement, one more look-up for each request with plain keys, and stale ones keep their room until they are evicted.
