# K797: After a drive had died, retained blocks with two copies were evicted at their owner

State: Fixed

**Found by** an independent test of two copies. 10 to 19 of 120 missed, with `short_blocks` at 0.

**Cause.** That of [K639](K639-dead-drive-promised-retention.md): the owner told the second that it retained them.

**Fix.** That of K639. The original case then passed twice in two runs.

**Test.** `test_an_owner_whose_drive_has_died_keeps_what_it_confirms_to_the_second_node`, in `tests/disk/test_promises.py`. It runs only the owner's side.
It was seen to fail with `promised_s` giving the segment's own time: all four blocks missed.

**Cost.** As K639.
