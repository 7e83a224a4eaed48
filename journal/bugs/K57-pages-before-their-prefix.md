# K57: Pages stored before their prefix were never found

Found by an independent test of the SGLang backend. Under `write_back`, 20 of 60 acknowledged pages
were found.

**Cause.** Such pages get plain keys, which readers asked for only while the prefix was missing.

**Fix.** A search goes on under plain keys from wherever its match ends, within the same deadline.

**Test.** In tests/engines/test_sglang_stretches.py:
`test_stretches_are_found_in_whatever_order_they_were_stored`.

**Cost.** One more lookup, of one key, for each query that does not hit to its end.
