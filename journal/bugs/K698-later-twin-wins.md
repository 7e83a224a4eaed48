# K698: a copy of a directory replaces a paused node, and the original exits
State: Fixed

Found by an independent test of membership, etcd and racks. A third of the blocks missed.

**Cause.** A twin was known only by its record, and whichever had to register next gave way.

**Fix.** A starting node asks the map's address for its id in every store. A record has its process's start, and a node that was registered within the last 12 s takes its place back from a later one.
The copy still serves during the pause, and takes along what it stored then. A paused original cannot be told from the silent old address of a node that has moved, which must not wait.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** A node that moves starts up to 1 s later if its old address is silent.

**Remains.** That is fixed for a short pause. After one of over about 12 s the copy keeps the place, and the original exits. Shown by `test_a_copy_gives_way_to_an_original_that_was_paused_for_long` in tests/known_bugs/test_partly_fixed.py.

**Tried.** Letting the original take its place back after a pause of any length. An independent test then lost 11 of 40 retained chains that the copy had stored meanwhile, so it was undone.

**Tried again.** Either twin may have blocks that the other lacks, so the one that gives way must hand its own over. On real processes, the original's directory was given a new id after its exit, and it joined as a newcomer.
The blocks of both were then found. But so was one whose expiry had been shortened during the pause: the copy had confirmed that for their shared id, so no debt was kept. That is a wrong answer in place of a miss, so it was not built into the node.

**Left to try.** The same, with debts kept for the earlier process from the moment that a silent address is replaced. Every node that moves would cause those, with no end, since its old address never answers.

## How it ended

No expiry is shortened any more, so the second attempt is safe. [The twin that gives way takes a new id, and joins](../twins.md). The tests are in tests/membership/test_twins.py.
