# K338: A join or drain just after all dates have stepped forward loses moved blocks

**Found by** an independent test of the fixes of [K240](K240-step-of-all-clocks.md) and
[K187](K187-ranges-move-empty.md).

**How it shows.** All dates step 60 s forward, and a node joins before any replica has made a call. In three runs, 131,
131 and 173 of 200 plain keys were left, and placed blocks were lost too. Release 0.5 loses every moved block.

**Cause.** The taker's date makes the giver suspect a snapshot. It answers at once, and skips the suspected blocks
([K314](K314-handover-revives-a-snapshot.md)). The suspicion ends 5 ms later, but they are not offered again.

**Not attempted.** The giver could tell the taker to wait until the suspicion has ended or been confirmed.

**Test.** `test_a_giver_calls_no_block_finished_while_its_suspicion_may_still_end` in `tests/store/test_shelf.py`,
expected to fail. It shows the cause, and not the whole scene.
