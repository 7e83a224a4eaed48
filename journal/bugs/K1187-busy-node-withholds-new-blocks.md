# K1187: A node that withholds old blocks hides new ones too, after 262,144 offloads

State: Fixed

**Found by** an independent test of the limits. 12 retained blocks missed after 270,000 further offloads, each of which only found its block.

**Cause.** The table of new writes noted every offload, and dropped its oldest entry.

**Fix.** Only writes are marked, and a mark is dropped only once a scan has shown that its writes are gone. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_quarantine.py](../../tests/store/test_quarantine.py).
