# K966: a node that is broken only inbound stays in use

State: Open

With one node of eight losing 30% of its inbound packets, 63-71% of the store's hits were on time. With the same loss outbound, the node is taken out and 98% are.

**Cause.** A trial (`node/serve/trials.py`) only sends filler, so it never tests the way that offloads and questions take.

**Test.** `tests/known_bugs/test_paths.py`, simulated, with a link that is slow one way: the node is out of use for 15 s of 20 if that is outbound, and never if it is inbound. It does not show lost packets.

**Built, and not kept.** `experiments/links/trials-both-ways.patch`: an exam that finds the node sending well goes on with trials of what it receives. The comparisons go the way that failed, so a replica's own slow link blames no node.
Reloads excuse an inbound trial only while they queue. This bug's test then passes. On real processes with 30% inbound loss, 89% of hits were on time from 8 s on, and 99-100% from 20 s on (one run, on full cores).

But seed 23648 of tests/simulated/test_rivals.py then fails, with `rival_write` and no fault. Whether the patch causes that, or only shifts the seed onto another bug, was not found out.
