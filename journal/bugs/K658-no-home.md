# K658: With no home folder, bans were kept under the working folder

State: Fixed

**Found by** an independent test of set-ups in the field. A node that was restarted elsewhere served a retired generation.

**Cause.** `expanduser` leaves `~` as it is.

**Fix.** Such a user has a cache path that cannot be written, so a node treats it as any unwritable cache folder.

**Test.** [test_odd_environments.py](../../tests/operations/test_odd_environments.py), seen to fail without the fix.

**Cost.** Such a node needs `--data-dir` or `XDG_CACHE_HOME` to save a ban.
