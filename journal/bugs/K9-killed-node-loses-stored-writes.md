# K9: a killed node lost writes that were reported stored

**Found by.** Known from the manual, and shown again by an independent test of the core.

**How it showed.** A node with a data directory was killed between a write's last slice and its verdict. The ranks
reported `stored`, and after the restart both that write and the one before it missed. A node that heard no verdict
for 15 s dropped both too.

**Cause.** A complete write reached the ledger only with its verdict, while the earlier one was hidden there at once.
And a timer stood in for the verdict.

**Fix.** A write is saved, marked as in doubt, with its tag and its order, before any rank hears that it is complete.
The earlier write stays in the ledger. A restart loads all doubts before it serves, so they hide what they hid
before, and the verdict that the ranks send again decides. Writes of one block leave the ledger from the oldest, so
no kill uncovers one. No timer drops a complete write: after 15 s it is an orphan, for which nobody waits, and which
is evicted first once a tenth of the capacity has been written after it. To count a complete write as stored would be
wrong, since a cancelled offload's slots may change while they are sent.

**Test.** `tests/store/test_doubts.py` kills an index at every change of its ledger under random traffic, sends the
verdicts again, and requires every stored write. All its cases fail without the fix. The simulation no longer excuses
a miss by the death of a node with a directory, or by a verdict that came late, and catches the planted
`restart_forgets_writes_in_doubt`.

**Cost.** The data format is version 4; earlier ones open in place, and earlier releases refuse it. A record is 24
bytes longer, its mark changes twice, and failed offloads write the ledger too. A dead replica's complete writes keep
their room until it is needed. If every rank dies before a node hears the verdict, those blocks miss until they are
written again.
