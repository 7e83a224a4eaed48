# K708: after one start without its drive, a node refuses to start with it
State: Fixed

Found by an independent test of scenarios from public reports. It said that its folders belong to different nodes.

**Cause.** A bare mount point looks like a new drive, so the node made up an id.

**Fix.** The cache folder notes the mount point under which each folder lay. While that is not mounted the drive counts as unread (K672), and is tried every 3 s. Such a data directory is refused. If the cache folder is lost too, the start cannot be told from a first one, and the later start is still refused.

**Test.** tests/disk/test_late_drives.py.

**Cost.** To use such a folder without its mount, remove the note that the message names.
