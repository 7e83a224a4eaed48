# K663: when one of two racks dies, the other evicts last copies
State: Fixed

Found by an independent test of membership, etcd and racks. In a store that was 75% full, 105 of 6,144 blocks with two copies missed for good.

**Cause.** The survivors swap most of their copies. A taker let parcels in however much it still had to give, so it overflowed.

**Fix.** A taker that is short of room puts off its givers while it has blocks of its own to give. Nodes can then wait in a circle only if the result would not fit. They find that out by counting their distance from a node that can give, and only then evict. `node/copy/moves.py` has the rule. A taker also refuses repairs by a later map than its own.
A giver used to delete a block that was too large for its taker, or over by that one's date. It now keeps it, and a copy that the taker dropped never counts as a second one.

**Test.** tests/membership/test_moves_evict_nothing.py; for the giver, tests/store/test_shelf.py and test_copier.py.

**Cost.** A node that is over 94% full takes nothing until 2 s after its share last changed, nor until it has given its own blocks away. A block that fits on no other node holds up a drain. `Parcel` has one more field.

**With drives,** a move evicts from memory only what a drive has. If the next victim was declined, the parcel waits until that has been written, beyond the budget.
It does not wait where offloads are evicting such blocks anyway, nor for an expired victim, for which an independent test found the first version waiting.
That test also lost 4 to 23 of 900 chains with a spent budget. Reading blocks in order to give them evicted declined ones, and so did a copy that a taker passed on to the other keeper. Both now wait in the same way, and three runs lost none.
tests/disk/test_moves.py shows all but the passing on. See also K839.
