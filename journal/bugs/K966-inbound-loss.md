# K966: a node that is broken only inbound stays in use

State: Open

With one node of eight losing 30% of its inbound packets, 63-71% of the store's hits were on time. With the same loss outbound, the node is taken out and 98% are.

**Cause.** A trial (`node/serve/trials.py`) only sends filler, so it never tests the way that offloads and questions take.

**Test.** `tests/known_bugs/test_paths.py`, simulated, with a link that is slow one way: the node is out of use for 15 s of 20 if that is outbound, and never if it is inbound. It does not show lost packets.
