# Two processes with copies of one directory

## The problem

A node is its directory's id. A copy that starts while the original is paused looks like a move, and must not wait. When the original wakes, each has blocks that the other lacks.
One of them then exited, and took its blocks along ([K698](bugs/K698-later-twin-wins.md)).

| Who stays | Result |
|---|---|
| The copy, after a pause of over 12 s | A third of the blocks missed |
| Always the original | 11 of 40 retained chains were lost |
| **Both. The one that gives way takes a new id** | No block is lost, in the simulation and on real processes |

That was tried before, and served a block whose expiry had been shortened during the pause. An expiry no longer changes. Replicas of 0.11 can still shorten one until `kvpact upgrade`, so until then the twin exits as before.

## How it takes the id

We first meant to write the new id into the directory and every drive's label, and to restart. But a crash halfway, or one sick drive, would leave folders of two nodes, with which a node refuses to start.
And a node with only drives would lose what is in its memory.

So the folders keep their id, and the new one is a note in them. The running process becomes a newcomer that happens to have other nodes' blocks, and the one rule of handovers does the rest.
The note is not kept in the cache folder, which both twins may share.

A copy that finds the original running has served nothing, and still exits. That is nearly always a mistake in a command.
