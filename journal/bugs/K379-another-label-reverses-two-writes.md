# K379: An offload of another key could reverse two offloads of one key

**Found by** an independent test of the core, in a record of random calls.

**How it showed.** All ranks offloaded a key with a label, and then with an id. A third, labelled offload of another
key came after both on one rank, and before both on the others. All were `stored`, and 16 of 20 keys then had the
earlier write for good. There was no fault.

**Cause.** A labelled offload goes after the last id that any rank took before it. The leader kept a running maximum
of those ids, so the first offload inherited the third's, and went behind the second.

**Fix.** Each pairing has only its own ranks' highest id. That order keeps every pair of calls that all ranks made
in one order. A rank sorts when a new offload belongs before one that shares its key.

**Test.** `tests/client/test_offload_order.py` has the case on real ranks, and draws orders for two ranks and the
leader. 20,000 of those seeds pass; about one in six failed before.

**Cost.** If ranks order two labelled offloads of one key differently, with an id between them on some rank, the one
that is paired first may now wait until every rank has made the other.
