# K47: a node served writes that a stand-in at its socket had replaced

Found by an independent test of the operator's tools.

**How it showed.** A node was stopped, a container with its own `/dev/shm` served its socket, and
the node came back. Its whole share hit with replaced bytes.

**Cause.** Both had one socket id, so the second inherited the first one's names for blocks. Only
the witness guarded the way back, and the container could not see it.

**Fix.** The record in etcd names the arena that last registered. A directory that resumes and finds
another arena there begins a new tenure. A node that replaces a directory begins one too, so that
its placed keys differ from the directory's, and so that a backup of etcd from before it is noticed.
If it has already served placed keys without etcd, it keeps the tenure and only moves the map's
version on. A first attempt always kept the tenure; the simulation then served a replaced placed key
in 9 of 24 seeds.

**Test.** `tests/membership/test_standing.py`, with the simulation's new story `stand_in`.

**Cost.** A member that lost its directory's blocks costs one map, with the same owners. Placed keys
matched for it earlier fail until a new match.

## Without etcd

**How it showed.** A stand-in that started while etcd was away served placed keys in the old tenure, from a copy of
the node's note. When the directory returned, it served its own, older copy of such a key.

**Cause.** Holding the socket proves that the last process is dead, but not that its directory is.

**Fix.** A note names its `/dev/shm`. A node with a directory but without the tenure's blocks uses the note only
in that same one, where it has revoked the witness. Nodes with and without a directory never share a tenure, so
those without need no such proof. Having served without etcd keeps a tenure only if it was that very tenure.

**Test.** `tests/membership/test_restores.py`, with the story `stand_ins`. Without the rule, 27 of 60 seeds failed.

**Cost.** A node with a data directory and a new `/dev/shm` waits for etcd. It has no blocks then. Giving a node
its first directory costs one map.
