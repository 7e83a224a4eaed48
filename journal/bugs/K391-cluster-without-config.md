# K391: An ACL user could not open a Valkey cluster that has no `CONFIG`

**Found by** an independent test of the Valkey changes. No release had it.

**How it showed.** With `CONFIG` renamed, no rank became ready.

**Cause.** The fix of [K84](K84-valkey-cluster-shrinks.md) asks whether the user may run `CONFIG`, and that question
raises for an unknown command.

**Fix.** An unknown command counts as one that the user may not run.

**Test.** `test_an_acl_user_can_use_a_cluster_that_has_no_config_command` in `tests/valkey/test_departures.py`.

**Cost.** None.
