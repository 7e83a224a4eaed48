# K996: After a machine with a rank and a node has stood still, its first reads can be late

State: Open

Found by reading, while [the store date](../timer-and-store-date.md) was built, and then seen in the simulation. The machine's uptime and date both stand still, as in a paused virtual machine. A block on its node expires meanwhile. A rank on the same machine reads it at once afterwards, and hits.

**Cause.** The executor keeps the other machines' dates going by its own uptime. A node elsewhere would see from its timer that the request's date is old. This one has stood still too.

**What limits it.** An executor that shares its machine with a node asks one other machine for its clocks each second. Any request to another machine has the same effect. So only about the first second is affected.

Argument: In one run the machine has stood still for an hour. In the other it has not, and the other nodes have just been cut off. Until one of them answers, the rank and the node see the same, and the read must miss in the first and hit in the second.
This does not excuse the case in which the others can answer. Waiting for one would add a round trip to another machine to each local read of a block that expires, and was not built.

**Tests.** `tests/known_bugs/test_frozen_machine.py`, expected to fail. `tests/simulated/test_dates.py` checks that the block misses 2.1 s later, and fails without the question each second.
