# K864: `erase` succeeds for a part of a fixed list that no replica has called

State: Fixed

Found by a review of the manual, as caveat X8, which this ends. The other nodes went on serving the tenant.

**Cause.** An emptied node knows no list, and so objected to none.

**Fix.** A node says that it knows none. If all do, `erase` exits with 1. `retire` already refuses there, since the store does not know the name, unless the operator gives `--force`.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** `erase` also exits with 1 on a whole list that is new, until a replica has connected.
