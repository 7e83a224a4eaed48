# K338: a join or drain just after all dates had stepped forward lost moved blocks

**Found by** an independent test of the fixes of [K240](K240-step-of-all-clocks.md) and
[K187](K187-ranges-move-empty.md).

**How it showed.** All dates stepped 60 s forward, and a node joined before any replica had made a call. In three runs,
131, 131 and 173 of 200 plain keys were left, and placed blocks were lost too.

**Cause.** The taker's date made the giver suspect a snapshot. It answered at once, and skipped the suspected blocks
([K314](K314-handover-revives-a-snapshot.md)). The suspicion ended 5 ms later, but they were not offered again.
A taker had the same mistake: a suspicion of any length made it give up all its copies.

**Fix.** A node neither gives nor takes copies in the first 12 s of a suspicion. Any caller whose clock it has met
before ends a wrong one, and has a short break's time to do so.

**Test.** `tests/membership/test_handover.py`: `test_a_suspicion_that_ends_loses_no_block` for both sides, and real
nodes with a newcomer whose date is ahead, which kept 172 of 256 blocks without the fix.

**Cost.** After a real return to a snapshot, a drain can take 12 s longer. If no known caller comes in that time, the
node sees just what it would see after a snapshot, and its blocks are not copied. That is what is left of K240.

Those 12 s count from when the suspicion was raised, however far it is dated back ([K5](K5-clock-lost-time.md)). A review found that they
did not; `tests/store/test_caller_dates.py` shows it.
