# K996: After a machine with a rank and a node has stood still, its first reads can be late

State: Fixed

Found by reading, while [the store date](../timer-and-store-date.md) was built, and then seen in the simulation. The machine's uptime and date both stand still, as in a paused virtual machine. A block on its node expires meanwhile. A rank on the same machine reads it at once afterwards, and hits.
A block that the rank stores there at once gets a date that is early by the whole pause.

**Cause.** The executor keeps the other machines' dates going by its own uptime. A node elsewhere would see from its timer that the request's date is old. This one has stood still too.

**What failed.** At first such an executor asked another machine for its clocks each second. That left the first second open.

**Fix.** A node says when an answer concerns writes that expire. If it is on the executor's own machine, that answer is held until another machine has said its clocks, in reply to a question no older than the request.
If those show a pause, the read misses and the offload fails as `clock`. The question leaves beside the read if the node's last answer needed one. Another node is asked at each tick, and after 0.3 s the answer counts as it is.

**What no design can end.** In one run the machine has stood still for an hour, and the other nodes are out of reach. In the other it has not, and they have just been cut off. The rank and the node see the same, and promise 7 says that the second must hit.

**Tests.** `tests/simulated/test_dates.py`, of which 19 cases fail if nothing is held. With all executors on one node's machine, 128 of 130 seeds of `mixed`, `retention` and `absences` passed, with 2,632 held answers.
The other two had an offload end as `cancelled`, which no held answer gives. One was run again with no shared machine, and failed in the same way.

**Cost.** None unless a rank shares its machine with a node, the store has another machine, and the block expires. Each such request then adds a question and a probe to another node.
Simulated, with messages of up to 1 ms on all paths, the median of 200 reloads was 1.89 ms, against 1.56 ms for blocks that do not expire. On a real machine the local read is faster, so it waits for most of a round trip.
When all other nodes fell silent at once, such reloads took 0.33 s for the 1.8 s until their links were closed and given up, and 2 ms after that.
With real processes on one busy machine, of which one node named another, the medians of three runs of 500 reloads were 0.98 to 1.06 ms, against 0.95 to 1.07 ms. No real second machine was used.
