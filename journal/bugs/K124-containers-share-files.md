# K124: containers that shared /dev/shm and an inner address emptied each other

**Found by.** An independent test of the store node.

**How it showed.** One restarted with 0 of 64 blocks, and refused a generation that only the other had retired.

**Cause.** The files in `/dev/shm` were named by port and IP address alone.

**What was tried.** Up to 0.7 a node held a *seat* at its address, and named its files after it. A container that started empty while another was down
noted that *rival*, and hid the rival's plain keys if it took a plain write, or all its blocks if it took a retirement. No id could tell
a stranger from a stand-in: each start of a pod has a new network, and its callers may be new too.

**Fix.** Blocks never change, so a stand-in can replace none. A node with a directory keeps nothing outside it, and a retirement reaches it through the log.

**Test.** `tests/store/test_containers.py`.
