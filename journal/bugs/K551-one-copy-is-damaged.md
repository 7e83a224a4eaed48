# K551: One of two copies is damaged

**Fixed.** A block with two copies missed if its owner's was damaged, on a drive or in memory, and nothing restored it. So did any block whose match had chosen a damaged spare.

A reader that gets a damaged slice now asks the seconds, and then the key's home. A node that drops a damaged block of a pair is refilling, as after [the loss of a drive](K582-a-node-outlives-its-drive.md).

| Option | Verdict |
|---|---|
| The node remembers the block, and sends only its readers on | A block that nobody reads stays single, though a drive finds damage by itself when it moves retained blocks |
| **Its partners offer all their blocks again** | No new message. They scan for it, so a node asks at most once a minute, and sends readers on meanwhile |

Both copies may be damaged, and a node cannot check a slice without its reader. A read of the second offers it to the owner at once, before the reader has judged it.
So the owner declines that write for 2 s.

**Tests:** `tests/store/test_damage.py`, `tests/membership/test_copies_on_the_move.py` and `tests/transfer/test_shortcuts.py`.
