# K626: `erase` and `retire` succeed with a list from before it grew
State: Fixed

Found by an independent test of the operator's tools. A list grew from two nodes to four. Given the first two, both commands exited with 0, and half of the blocks still hit.

**Cause.** A node objected only to a list that no replica had named since its start, and only after it had taken the entry.

**Fix.** Replicas tell a node their list, and it saves that in its data directory and on its drives. It objects to a command that lacks a node of any list, unless the command's own has stayed in use after that one. To replace a list that came later, or of which it is a part, it must do so for 10 minutes. The command asks before it changes anything, and again afterwards. That narrows X8 to nodes that no replica has called since they were last empty.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** Three more questions for each command, and a note, `lists`. Replicas of 0.10 tell no list, so while they use two lists of one node, commands are refused. A list that has been idle for 10 minutes beside an earlier one counts as taken back.
