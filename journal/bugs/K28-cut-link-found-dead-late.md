# K28: A cut link is found dead seconds after it has healed

**Found by** the simulation, for news of a neighbour. That a reload's receipt could do the same was known only from reading.

**How it showed.** A link was cut for 6.5 s just as a receipt went into it. A reload 3 s after the healing failed.

**Cause.** Nothing answers a receipt, so the executor awaited nothing. TCP retried ever more slowly, and the next request waited behind it.

**Fix.** An idle link is watched until the node's kernel has taken all that was written to it, whatever the message. After 0.3 s it is
probed, and the usual rules for silence replace it. A healthy link gets no further message.

**Test.** `test_a_link_that_was_cut_as_a_reload_ended_works_once_it_has_healed`, in `tests/simulated/test_old_links.py`.

**Cost.** One system call when a node's link falls idle.
