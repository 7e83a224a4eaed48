# K73: a rank stayed `executor_down` after its keeper was replaced

**Found by** an independent test of the client. The new executor ran, and every submit was refused.

**Cause.** The old one's death was noted after the new one had been started, which could overwrite its `READY`.

**Fix.** The death is noted first.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** None.
