# K365: a Valkey migration that was cancelled too late lost stored blocks

**Found by** a load with many `CLUSTER CANCELSLOTMIGRATIONS`, run to check other fixes. 0.6 has it too.

**How it showed.** Up to 20 of 70,000 blocks were absent at the end. Where it was logged, each loss followed a cancel after which
the target had the slots all the same.

**Cause.** The cancel ends the source's pause, and it serves the waiting calls before gossip tells it of the new owner. Their
writes and verdicts never reached the target. A write also gave its slot a new label, which none of the target's keys bore.

**Fix.** After an export ends without success, the source turns writes away and keeps verdicts for the next holder, as during the
export. It goes on once an executor has heard from the target that the import is over, or after 2 s. Reads go on at once.

**Test.** `tests/valkey/test_migration_model.py`.

**Cost.** The first offloads after a cancel can fail. One more call in each round of a follower.

**What is left.** A target that is silent for 0.25 s is passed over, since that is the usual reason for a cancel. If it had taken over, the
loss is as before. So it is if the source hears no gossip for 2 s, and no executor asks it for the slots. The source sees the same
as with a target that has died, where its slots must work again. It has a test in `tests/known_bugs/test_valkey.py`.

**How it ended.** With [write-once blocks](../valkey-write-once.md) the source waits out gossip, and asks the target nothing. So a
silent target costs no write either. The wait was first a fixed 2 s, so a source that was deaf for longer still lost writes. Now it also
lasts until some other server has answered a ping that came after the end. A deaf source cannot tell whether the target took over, so one old test, which
demanded that it write again within 4 s, demanded this very loss. It now demands a refusal.

To wait for the *target's* answer was tried first. A dead target, which is the usual reason for a cancel, then stopped the slots for Valkey's node timeout.
So two cases stay, and both are Valkey's own loss of what a cut-off server took (K15): the target takes over and falls silent before it has told anybody, or the
only servers that answer the source are cut off with it.
See `tests/valkey/test_migration_model.py`.
