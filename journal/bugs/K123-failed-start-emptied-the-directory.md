# K123: a start that failed had already emptied the directory

**Found by.** An independent test of the store node.

**How it showed.** A start with another `--capacity` ended with status 2 under `ulimit -v`, or on a full
tmpfs. The next start, with the old flags, had no blocks.

**Cause.** The old files were given up before steps that could still fail, and that the check for room did not
cover.

**Fix.** That check now covers the limits on address space and file size, and the node's working memory. The
list of retired generations is written after the old blocks' space is free, so the start on a full tmpfs
succeeds; like any start with another capacity, it is empty. The first script expects that start to fail, and
so ends in its set-up there; its first half passes.

**Test.** `tests/store/test_restores.py`.

**Cost.** None.

**An independent test of the fix** found one more late failure, a full `/dev/shm`, which the check now covers.
Left as a lead: with `ulimit -v` a few MiB above what the check asks for, a thread once failed to start after
the directory was emptied.

That lead was real: with `--metrics` and a large `ulimit -s` it showed every time. The node now loads its modules first,
and holds as many threads as its start needs while it opens the directory.
