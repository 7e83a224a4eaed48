# K779: the drain of an empty node with another secret never ends
State: Fixed

Found by an independent test of the operator's tools. The command waited without a word.

**Cause.** A giver keeps a range open until the new owner confirms the map, and the command renewed its deadline while any holder was listed.

**Fix.** A leaver closes its ranges after 15 s without an answer. The command gives up, with the likely causes, once no block has moved for 60 s. Such a node still gets a share when it joins.

**Test.** tests/membership/test_absent_nodes.py, tests/membership/test_proofs_of_commands.py.

**Cost.** A drain that gets no time on the links for a minute or two goes on, but its command exits with 2.
