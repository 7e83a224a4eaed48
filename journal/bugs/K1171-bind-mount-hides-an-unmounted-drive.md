# K1171: Behind a bind mount, an unmounted drive passes for a new one

State: Fixed

**Found by** an independent test, after reports of other storage systems. The node made a new drive in the bare mount point, `kvpact erase` exited with 0, and the real drive kept 20 of 20 blocks. With the drive back, the node did not start.

**Cause.** The node asked only whether something was mounted at the noted place. In a container, or under `ReadWritePaths=`, something always is.

**Fix.** The node notes how deep the folder lies in its own file system, from `/proc/self/mountinfo`. A bare mount point lies deeper than the root that it stands for. A folder with none of kvpact's files that has moved deeper counts as not mounted.
The file system's id was weighed and not used. It also changes with each tmpfs, each new drive and each machine that a pod moves to, so every such start would need the operator.

**Test.** [test_sites.py](../../tests/disk/test_sites.py). The run that found it now passes.

**Limits.** The note is in the cache folder, by host name, and is first written by this release. A container that keeps neither makes the new drive as before; if another of its folders has its notes, `kvpact erase` then [names the real one](K1302-erase-passes-over-a-drive.md).
A drive that is bound from deeper within itself than its mount point lies, as a nested subvolume can be, is not noticed. Whoever binds a deeper empty folder on purpose must remove the note, which the message names.
