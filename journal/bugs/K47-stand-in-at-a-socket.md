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

**What is left.** A stand-in that starts while etcd is away serves placed keys in the old tenure, as
it must. If the directory returns, it serves its own copy of such a key until it reaches etcd. Plain
keys are not affected.
