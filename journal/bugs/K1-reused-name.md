# K1: a label or id that is used again stores slices of two attempts

**Found by** the project's own simulation, and shown again by an independent test. Rank 1 skips an offload. The caller
then retries under the same name. Rank 0 raises, but rank 1's retry is paired with rank 0's first attempt.

**Cause.** A name is all that pairs calls, and rank 0's first attempt stayed open after its repeat had raised.

**Fix, in part.** The repeat cancels the open offload with that id or name and those keys. Reads are left alone: they
store nothing, and SGLang repeats their names.

**What is left cannot be fixed.** Take two runs in which rank 0 offloads under a name, and rank 1 does so a moment
later. In one, rank 1 is a little late with the same attempt, and the block must be stored. In the other it has
skipped that attempt and makes the next, and rank 0 has yet to repeat. Every call and message is the same, and slices
of different ranks cannot be compared. Only the caller knows which attempt is meant. [pairing.md](../pairing.md) has the
counting and timing rules that were tried.

**Test.** `tests/client/test_repeated_calls.py`, where the second run is expected to fail.

**Cost.** This one misuse changes something: in a replica of several ranks, the first attempt may fail.

**The cancel can lose the race.** An independent test showed that with ids a follower has often voted yes already, and
its cancel is only on its way when the repeat raises. A peer's call just after that still mixed 1 to 6 blocks in 100,
and nearly all if the follower's executor was 20 ms late. Closing that would make the repeat wait, against promise 4,
or add a round to every offload, and the run above would stay. It is expected to fail too.
