# K124: containers that shared /dev/shm and an inner address emptied each other

**Found by.** An independent test of the store node.

**How it showed.** One restarted with 0 of 64 blocks, and refused a generation that only the other had retired.

**Cause.** The files in `/dev/shm` were named by port and IP address alone.

**Fix.** A node holds a seat at its address, by a lock on a byte of the folder, and names its files after it. A directory
remembers its seat. It keeps that seat while it is down.

A container that started empty while another was down used to be taken for its stand-in at once, and took its witness away. It now only
notes that *rival*, until both have run at the same time. Terms, etcd and `--fixed-address` cover a stand-in already, and placed keys
need no cover. So it acts only before a retirement, or a plain write at its own address. If that came by loopback, the rival may still
resume in its old network, whose callers are others.

A plain write then still emptied the rival, placed keys too. It now only adds a remark to the name of the rival's tally, and the rival
resumes without its plain keys. A mark in a file of its own would not do: a restore could remove it, and release 0.6 would overlook it. Such a
rival must in turn note the other as its own rival, or two containers that take turns serve replaced writes.

**Test.** `tests/store/test_witness.py`. The test of placed keys fails without that fix, and that of turns without its last rule.

**Cost.** A container whose directory is thrown away may leave a few small files until the next reboot.

**What is left.** Callers use the same inner address for both, one takes such a write or a retirement while the other is down, and that one
returns in a new network or is not on loopback. A pod that goes from one directory to another and back, with its callers, does exactly that, and must
miss. No id tells the two apart: each start of a pod has a new network, and its callers may be new too. After a retirement the rival can neither serve that
generation nor refuse it, which was the first bug, so it starts empty. `tests/known_bugs/test_store_node.py` has both. Nodes with no directory may swap seats if both are down.
