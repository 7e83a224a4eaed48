# K752: A queued reload hits after `retire` has succeeded

State: Fixed

Found by an independent test at the brief's sizes. A reload ended 2.2 s after the command, with the 11 blocks that had come before it.

**Cause.** Only nodes checked the log, at each answer.

**Fix.** The executor checks every read against its own log when it votes, for erasures too. Nodes announce a ban before they confirm it.
They do not wait for executors, so one that no node can reach may still report blocks that it had got before.

Nodes need not end open reads. They look each turn's blocks up anew, so every hit was answered before its node confirmed the ban, and no call that begins after the command hits.

Argument: A rank has all bytes of a reload, and is paused or cut off just before it reports them. A ban succeeds meanwhile, or none does. Only waiting for every rank would tell those apart, and nodes cannot know them all.

**Test.** `tests/simulated/test_long_calls.py` and `tests/store/test_open_reads.py`.

**Cost.** A read that overlaps an erasure of its tenant loses all its hits.
