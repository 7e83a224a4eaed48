# K183: A node's turns miss two of their targets

**Found by** a review of the tests that had been loosened after a failing run.

**How it shows.** Of eight equal jobs on one link, the first should end within 1.5 times its own time on the link,
and ends at 1.79. A node that is short of cores should need under a quarter of the turns, and needs 212 against 189.

**Cause.** Both bounds were loosened when turns were made longer and a fast link was given several at once.

**Not fixed.** Both are targets for speed, and no promise rests on them.

**Test.** `tests/store/test_turns.py` has the first bounds again, as expected to fail, beside the looser ones.

## A third target

Where both directions share one limit, reloads should move 1.2 times as much as offloads. Seeds 0 to 9 give 1.04 to 1.68, and seven miss it. The manual
promises as much as offloads, which holds on all of them.

A log of the windows shows the cause. Offloads have a window of one turn, but may take a second to cover the round trip, so both directions have two.
Denying it always would leave a slow link that has a limit for each direction idle for a round trip in every turn, which promise 7 does not allow.

**Fixed.** The second turn is denied only while reloads wait and little else is queued for the inbound link, so a backlog gets it back. `tests/simulated/test_load.py` holds
eight seeds to 1.2.

## Attempts at the first two

Both can be met, and neither change was kept. Sharing the window only with a sign of a slow replica [failed other tests](../turns-for-machines.md). Turns of half a widened queue, in
place of a third, meet the second target. But even whole-call turns gained no speed, and a longer turn keeps a short reload waiting.
