# K919: A drive that is given back after a stand-in serves expired blocks

State: Fixed

Found by an independent test of the operator's tools. A node was restarted with a new drive in place of another, and blocks got an earlier expiry. With the first drive back, 22 of 40 chains hit again.

**Cause.** The node knew only how many drives it had had, and so kept no debts while the count was the same.

**Fix.** Its own log names each drive by its label's salt, and the node keeps debts while any of them is missing. A drive that was replaced before this release ever opened it still counts as a backup ([K541](K541-a-second-write-is-not-shortened.md)).

**Test.** `tests/retention/test_swapped_drives.py`.

**Cost.** One lasting entry for each drive, which release 0.10 passes over. A node whose drive was replaced or emptied keeps debts for good, like one with a drive fewer ([K897](K897-removed-drive-burdens-the-others.md)).
