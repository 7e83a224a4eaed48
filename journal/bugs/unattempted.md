# Open bugs with no attempt yet

The [known issues](../../README.md#known-issues) say how each shows. A bug gets a file of its own when it is
worked on. K2 to K39 were found by a review of this journal and the manual, and the others by independent tests.

| Id | Cause, as far as it is known |
|---|---|
| K2 | A node learns who has its address only from sampled dials (`store/terms.py`). The simulation had kept an address in place for at least 0.7 s, which hid this; it no longer does |
| K3 | An era ends only on a sign that the server, or a witness, can see (`era.lua`, `slots.lua`) |
| K5 | Terms, leases and the witness all rest on the machine's own clock and memory |
| K11 | News of an address is dated by its age, which a pause of the reader makes wrong |
| K13, K59 | A paused node cannot tell whether another had its address meanwhile. See also [K165](K165-stand-in-during-the-upgrade.md) |
| K14 | The witness is spoiled while a sweep runs, and is sealed with its change time |
| K15 | A restart or a reshard ends the server's one era |
| K18, K19, K21 to K25, K27 to K33, K35 to K38 | The other pages of this journal have their runs |
| K26 | The default secret is empty. The pickles on vLLM's line went with K75 |
| K84 | Valkey makes a primary that loses its last slot a replica of the one that took it |
| K85, K151 | `FUNCTION LOAD` is refused over `maxmemory` |
| K124 | The files in `/dev/shm` are named by port and IP address alone |
| K137 | Any byte counts as progress, and renews the patience of rivals |
| K149 | A deadline in the middle of a slice closes both links to the server |
| K152 | Each batch asks `FUNCTION LIST`, which looks at one library for each retirement |
| K155 | A topology with an unassigned slot is turned down |
| K164 | Valkey serves nothing without a majority of its primaries |
| K173 | Any change of the server's epoch, and any call of a slot command, ends the era |
| K174 | On a disk, a write through a mapping moves the witness's change time after each write-back |
| K180 | The swap of libraries takes labels from the latest old one alone. See [K111](K111-two-libraries-two-eras.md) |
| K181 | Nobody is left who knows the verdict. [K55](K55-close-loses-stored.md) has the argument |
| K182 | `close()` waits for owed verdicts (the fix of K55), and only then returns the completions that were ready |
