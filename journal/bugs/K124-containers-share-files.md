# K124: containers that shared /dev/shm and an inner address emptied each other

**Found by.** An independent test of the store node.

**How it showed.** One restarted with 0 of 64 blocks, and refused a generation that only the other had retired.

**Cause.** The files in `/dev/shm` were named by port and IP address alone.

**Fix.** A node holds a seat at its address, by a lock on a byte of the folder, and names its files after it. A directory
remembers its seat. A node leaves the witness of another network alone if that node runs, or if it resumes itself.

**Test.** `tests/store/test_witness.py`.

**Cost.** A container that starts empty while another with its address is down still takes that one's place: it
cannot be told from a replacement, which must. Nodes with no directory may swap seats if both are down.
