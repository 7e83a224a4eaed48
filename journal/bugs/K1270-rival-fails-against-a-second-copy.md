# K1270: During a join or a drain, an offload fails at once against a rival with two copies

State: Fixed

**Found by** an independent test: about 1 in 700 racing offloads failed as `rival_write`, with no fault.

**Cause.** The rival's second copy lay in doubt on the range's old owner, which the offload asks first. That copy had never been noted as moving, so it passed for a stuck writer's.

**Fix.** Its arrival counts as progress. On a copy with that change, none of 9,711 offloads failed. A round of copies that takes longer than a rival's patience can still fail one ([K377](K377-failures-behind-rivals.md)).

**Test.** `test_a_rival_waits_for_a_second_copy_that_has_just_come` in [test_copies_in_doubt.py](../../tests/store/test_copies_in_doubt.py).
