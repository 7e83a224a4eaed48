# K112: a restored backup of a 0.2 directory passed for current

**Found by.** An independent test of the store node.

**How it showed.** A directory and its witness were backed up under release 0.2, a newer write was stored
after the upgrade, and the backup was copied back in place. The node resumed, and served the replaced write.

**Cause.** The witness of 0.2 is not sealed with its change time, and an unsealed one was accepted at any
time.

**Fix.** An unsealed witness counts only if the files' times show no restore. The witness's modification time
must equal its change time, and the header must not have changed since the directory did. A tool that keeps
the old times breaks one or both, and a plain copy in place breaks the second.

**Test.** `tests/store/test_restores.py`, with `cp -r` and `cp -a` for either file. Three older tests that
write a header by hand now rename it into place, as a node does; their assertions are unchanged.

**Cost.** A directory of 0.1 or 0.2 starts empty at its upgrade if `chmod` or `chown` was run on its header or
witness.

**An independent test of the fix** got past it by removing a file after the restore, which moves the
directory's time. So an upgrade now also leaves an empty file in `/dev/shm`, which no earlier backup has, and
an unsealed witness does not count beside it.
