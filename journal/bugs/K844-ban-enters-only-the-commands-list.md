# K844: a ban given with the nodes of two lists never reaches a restored node

State: Fixed

Found by an independent test of the operator's tools. 16 of 40 erased chains hit, though all other nodes were up and had the ban.

**Cause.** The ban entered only the log of the command's list. Ranks pass on only that of their own.

**Fix.** A node that has no objection to the command's list enters the ban in the log of every [akin](K890-ban-spreads-through-a-lent-node.md) list by which replicas have called it, replaced ones too.

Since 0.12 that is only a list whose nodes the command [names all](../foreign-bans.md).

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** One more entry and sync for each such list, of which a node keeps 16.
