# K149, K23: ended work on Valkey kept its slots, and a failed migration its hash slots

**Found by** the project's own notes (K23), and an independent test of Valkey as the store (K149).

**How it showed.** An offload with a deadline of 0.1 s ended after 3.7 s (K23). Reloads that passed their deadline made
160 of 320 other offloads fail (K149). After a failed migration, its hash slots stored nothing until `CLUSTER FORGET` (K23).

**Cause.** A job held its slots while it waited for the server, so the executor could only wait or close the links.
A migration's source waited for its target to concede.

**Fix.** A reload reads each piece into a buffer, and holds its slot only to copy that. An offload gives its slots up at
once: they may still be read, but its rank does not vote for the write. A source serves on until it yields a slot
(see [K3](K3-valkey-serves-a-replaced-write.md)).

**Test.** `tests/valkey/test_late_and_abandoned.py`, and the migrations in `test_setups.py`.

**Cost.** One more copy of each reloaded byte.
