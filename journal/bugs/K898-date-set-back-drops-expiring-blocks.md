# K898: a reboot with an earlier date drops all blocks that have an expiry

State: Fixed

**How it ended.** [Only a timer deletes, and a date only hides](../timer-and-store-date.md). Nothing is withheld or dropped after a reboot. The other machines' dates say which blocks have ended, and the rest hit at once. The tests are in `tests/simulated/test_dates.py` and `tests/retention/test_stepped_dates.py`.

The rest of this page is about release 0.11.

An independent test of K638's fix found it. With the date 30 s behind, 8 of 8 retained blocks with a year to live were gone. Promise 9 lets a block end only 10 s early.

**Cause.** A date that is earlier than the last one saved tells nothing of how long the machine was off.

**What is fixed.** The node withholds those blocks, as for [K877](K877-blanket-drops-retained-blocks.md), and keeps their retention. It serves them again once the date has been stepped past its clock.
Those on its drives also outlast a restart meanwhile. At first the node saved only a minute later that the date was set, so a kill made it withhold them again. An independent test of the fix found that.
And at first it dropped them after an hour. It now waits for as long as it takes, unless a drain has waited for an hour.

**What is left.** They miss while the date is behind. They are lost if it stays so until the next reboot or through an hour of a drain, is only slewed, or was over a minute behind the node's clock before. A restart meanwhile loses those that no drive has.

Argument: In one run the machine is down for a minute, and its date is then an hour behind. In the other it is down for a year, and its date is a year and an hour behind. The node sees the same,
and the blocks must miss in the second. Taking another machine's date would let that date end a block (K516). This excuses the miss, but not a loss if the date is set later.

**What failed.** Withheld blocks stayed in the data directory's ledger, and each start withheld them again by the clock's note. In the simulation they then outlasted a restart.
But a start that does not read the note, as one of 0.10 would not, served 4 of 4 expired blocks. The mark must be in the ledger itself, which is a new format. It was not kept.

**Tests.** `tests/simulated/test_bills.py` and `tests/retention/test_stepped_dates.py`. They were seen to fail with a node that drops the blocks at once, and with one that limits its wait. What is left is in `tests/known_bugs/test_early_ends.py`, expected to fail.

**Cost.** Withheld blocks hold their room for retention until that retention is over, and a drain of that node waits up to an hour for them.
