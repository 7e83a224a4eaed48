# K837: A dead node whose address was reused was owed no earlier expiry

State: Fixed

**Found by** an independent test of the fixes. It came back under a new address, and served a chat after its time.

**Cause.** K806's first fix took such a node for replaced.

**Fix.** That exception is gone, with K834's fix: every node that the map still waits for is owed.

**Test.** `tests/membership/test_reused_address_expiry.py`. It was seen to fail with such a node no longer counted as absent: all four expired blocks hit. The finder's script passed once after the fix.

**Cost.** Such a node counts as away until `kvpact drain --gone`.
