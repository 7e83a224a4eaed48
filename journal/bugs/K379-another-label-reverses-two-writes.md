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

An independent test of the first form found that a label which one rank had skipped then held up the next one of its key. So a pairing
also has the lowest id of its ranks, which no later pairing can be before. That has a test in the same file.

**Cost.** One number in each pairing. If ranks put two labelled offloads of one key on different sides of an id, the one that is paired
first may wait until every rank has made the other.

## How it ended

No offload replaces another any more, so ranks keep no order among them. See [exact keys](../exact-keys.md#the-order-of-offloads).
