# K176: a node served replaced writes after its IP address had been on its machine twice

**Found by.** An independent test of the operator's tools.

**How it showed.** The address was added again with another netmask, and all plain keys missed. They were
stored again. When the second entry was deleted, all 200 hit with the replaced write.

**Cause.** The names of plain keys followed the stamp of whichever entry the kernel listed last, and so could
go back.

**Fix.** The oldest entry's stamp counts, which can only rise. For the same reason, an address that has a term
keeps the term's names if it becomes the node's own for a while.

**Test.** `tests/faults/test_terms.py`.

**Cost.** None. Deleting the older of two entries still empties the plain keys.
