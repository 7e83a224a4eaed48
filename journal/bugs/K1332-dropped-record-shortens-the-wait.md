# K1332: A node is declared dead early after etcd has dropped all records

State: Fixed

**Found by** the membership simulation, in about 1% of the seeds of `nuisance`. A paused node whose address refused connections was declared dead after 5.3 s, and not 8. No block was lost.

**Cause.** Editors count a silence from the end of the node's record, which normally lasts 2 s into it. etcd had dropped the records at once, and its outage was too short to start the count anew.

**Fix.** An editor whose own record has ended early counts no silence from before that record was due.
A first attempt had editors notice that no record had lasted. It failed, since a node that has just become an editor has seen none before.
More seeds showed a second cause. A node that edited only while another was silent kept its count, and went on with it if that one fell silent again within 2 s. It now forgets its counts when it stops editing.

**Test.** `test_a_record_that_etcd_drops_early_shortens_no_wait` and the next in [test_simulated.py](../../tests/membership/test_simulated.py).

**Cost.** A node that dies just as etcd drops the records is declared dead up to 2 s later than before.
