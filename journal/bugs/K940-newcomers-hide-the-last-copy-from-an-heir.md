# K940: Nodes that join while heirs refill hide the last copies of pairs

State: Fixed

Found by an independent test of the cluster. A rack was declared dead, and two nodes joined a second later. Matches of retained pairs then missed for 0.5 to 1.5 s. Nothing was lost.

**Cause.** [K690](K690-join-hides-second-copies.md)'s fix looked behind newcomers only while the owner was silent, and only outside its rack. An heir answers, and may share its rack with the last copy.

**Fix.** While an owner is refilling, and a node is evicted or blocks are moving, readers also ask the first four nodes of the succession, and the first four outside the rack of each of those.
That covers three newcomers ahead of one second, whichever rack the former owner was in.

**Test.** `test_newcomers_hide_no_last_copy_while_the_heirs_refill` in `tests/membership/test_copies_on_the_move.py`.

**Cost.** During such a refill, a miss in a store with pairs asks about five to eight other nodes, where a match asked two and a reload about four.
