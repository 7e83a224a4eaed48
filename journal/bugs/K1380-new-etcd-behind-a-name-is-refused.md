# K1380: Nodes refuse a new etcd behind a name with a silent address

State: Fixed, before it was released

**Found by** an independent test of the fix of K1205, which caused it. etcd was made anew at `localhost`, and a new node started first. The old nodes refused it for good, and `erase` exited with 0 while all 96 blocks stayed on them.

**Cause.** A new etcd is followed if it has most of the addresses. Each address of a name counted, and `localhost` has two, of which etcd listened on one.

**Fix.** A name's silent addresses do not count if another of them answers.

**Test.** `test_a_name_counts_for_the_only_etcd_that_it_leads_to` in [test_strange_etcd.py](../../tests/membership/test_strange_etcd.py).

**Cost.** A stranger at one of a name's addresses is followed while all of the store's own members behind that name are down, as at a single address. A list of one old and one new address is still refused, by the code.
