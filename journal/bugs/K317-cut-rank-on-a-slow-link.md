# K317: On a slow link, a rank that was cut off from a node held completions up for 5 s

**Found by** an independent test of the fix of [K36](K36-lossy-links.md), which caused it. No release has it.

**Cause.** A rank bore its connection's silence for 4.8 s while its peers heard the node.

**Fix.** It does so for 1.5 s. `timing.py` asserts that this leaves time for the verdict.

**Test.** `tests/faults/test_lost_packets.py`. The finder's script now ends 1.6 s after the cut.

**Cost.** More blocks fail on a link whose queue overflows.
