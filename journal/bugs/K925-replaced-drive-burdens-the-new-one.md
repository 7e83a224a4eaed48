# K925: A drive that was once replaced costs the new one its retained blocks

State: Fixed

Found by an independent test of the fix of [K919](K919-drive-returns-after-a-stand-in.md), which caused it. A node's drive was replaced, and a tenant stored 135,000 shorter-lived blocks over nine restarts. At the next the new drive was dead, and 512 more blocks cost it 20 of 20 retained chats.

**Cause.** The node keeps debts for the old drive, so its own log fills in plain use. A late drive then gets a blanket. [K897](K897-removed-drive-burdens-the-others.md) gives it room of its own, but did so only if the node had fewer drives than before.

**Fix.** One count, which includes the drives that the own log names, decides both whether debts are kept and whether a late drive gets that room.

**Test.** `tests/simulated/test_removed_drives.py`.

**Cost.** Such a node's own log may grow to twice the earlier limit. The extra room ends as in K897.
