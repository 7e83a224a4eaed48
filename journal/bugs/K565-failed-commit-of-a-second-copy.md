# K565: a drive's failed commit lost blocks that an earlier commit had saved

**Found by** simulation seed 136 (`disks`, "safe on disk").

**Cause.** A drive gets a second copy of a write when its block becomes a fork point, and when the ring carries it forward. The
index lists a write once, so it forgot the committed copy as soon as the new one was appended. If the next commit failed, as on a full
file system, it forgot the new one too. The bytes were still there, but only a restart would have listed them again, and the ring no
longer spared them if they were retained. Reading that code showed two more ways. A note that renews a retention counted as a lost
block. And a copy on a second drive made the node forget the first drive's before any commit.

**Fix.** The index remembers each copy that it replaces until the drive has nothing left to commit, and lists it again if the
commit fails. A lost note is only written again.

We did not list both copies until the commit, because every count and amendment relies on one entry for a write.

**Test.** `tests/disk/test_failed_commits.py`.
