# K413: An offload wrote to its nodes one after another

**Found by** `test_slow_connections_that_share_a_faster_link_are_waited_for`, in about 1 run of 150.

**How it showed.** One of six slow connections was closed as a trickle, though together they were fast enough.

**Cause.** They did not move together. After 32 won claims an executor *offers*: it sends the slices with the claim. The next node's claim
waits for that answer, and so for all the slices. The test stores random keys until each of six nodes has one, which takes
32 or more in about 2% of runs. The wrong guess was a race in `health/pace.py`.

**Fix.** Slices that need a stripe are offered only to an offload's last node.

**Test.** `test_so_are_those_of_an_offload_that_expects_to_win_its_claims`, in `tests/faults/test_trickling_links.py`, wins the 32 claims first.

**Cost.** One more request for each such node. Small slices are still offered one node after another.
