# K162: a node outlived a parent that ended while it started

**Found by.** An independent test of the store node.

**How it showed.** With `--exit-with-parent`, a node whose parent was killed after 20 ms ran for ever.

**Cause.** It asked for its parent only after its imports, and so watched whoever had adopted it. No moment is early
enough, since the parent can end before the interpreter runs.

**Fix.** A process begins in its parent's session. So one that finds its parent in another session, and does not lead
its own, has been adopted, and ends. This serves the harness's other processes too.

**Test.** `tests/store/test_ill_timed.py`, where the parent ends before the node begins.

**Cost.** Two cases are left, in which the kernel keeps no trace of the first parent: a node that was started in a
session of its own, and one that is adopted from within its session, as by a container's first process.

**Looked at again.** A node that `setsid` started, and whose parent has gone, has the same parent, session, environment
and descriptors as one that a service manager started in a session of its own. The first must end and the second must
not. Only a parent that names itself could tell them apart, and that would be a new flag.
kvpact's own commands start no node in a session of its own.

**How it ended.** The flag takes the parent's id: `--exit-with-parent PID`. That closes both cases. Without an id, a node that
leads its own session refuses to start and says what to give, since it cannot know. A node that is given no id and is adopted from
within its session still watches its adopter. The tests are in `tests/operations/test_lifetime.py`.
