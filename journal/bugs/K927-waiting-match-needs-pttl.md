# K927: With the manual's ACL rules, a match that waits took a Valkey server out of use

State: Fixed

**Found by** an independent test of the clients.

**How it showed.** A match with `wait_s` found none of eight stored blocks, and the server then counted as sick for other calls too.

**Cause.** Its walk called `PTTL`, which the manual does not list. No test compared the library's commands with that list.

**Fix.** It calls `PEXPIRETIME`, which is listed.

**Test.** [test_permissions.py](../../tests/valkey/test_permissions.py), which also makes that comparison.

**Cost.** None.
