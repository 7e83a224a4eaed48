# K513: An expiry for a block that had none stays in the log for good

State: Fixed

**How it ended.** [A write's expiry never changes](../fixed-expiries.md), so such a call ends as `outlasts` and adds nothing to the log. The test is in `tests/retention/test_fixed_expiries.py`.

The rest of this page is about release 0.11.

No wrong answer comes of it. The rest of it was fixed with K486: [entries for blocks that had an expiry leave the log](../horizons.md).

**How it shows.** A tenant stores blocks without `expire_s`, and later offloads find them and give one. After 8,192 entries, or fewer if other tenants do the same,
such offloads of that tenant fail as `store_full`, for good. A shared prompt that is stored without an expiry and then given 5 minutes, over and over, gets there in four weeks at most.
New blocks still get their expiry, and blocks that have one can still be shortened.

On Valkey one tenant could take all 262,144 entries, and so fail the others' offloads. Tenants now have shares there as on nodes (`tests/valkey/test_expiry_shares.py`).

**Cause.** A copy of such a write may come back at any time, from a node that was away or from a backup, and only the entry ends it.

**What would close it.** A longest life for every write, or a longest absence after which a node drops its blocks. Each changes a promise.
Until then a tenant avoids it by giving all its offloads an `expire_s`.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.

Argument: In one run no copy of the write is left. In the other a backup with it is put back a year later, and must serve its other blocks but not this one. The store sees the same until then,
so it must keep the entry in both, and its room is bounded. It refuses further calls, and confirms none that it cannot keep. This is X7.
