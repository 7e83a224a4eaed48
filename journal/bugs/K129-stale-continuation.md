# K129: Pages after a full batch were not found

Found by an independent test of the SGLang backend. After a node's restart, the next turn was
acknowledged and never found.

**Cause.** A write that followed a batch of 128 pages skipped its match, however much later it came,
and so did not see that the prefix was lost.

**Fix.** Every write matches first. The short cut, and the test of its own corner, are deleted.

**Test.** In tests/engines/test_sglang_stretches.py:
`test_pages_that_follow_a_full_batch_are_found_although_the_store_has_lost_it`.

**Cost.** One match for each batch of a long backup.
