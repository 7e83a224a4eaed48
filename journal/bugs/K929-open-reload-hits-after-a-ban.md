# K929: on Valkey, an open reload hits just after a ban

State: Open

An independent test of the connectors found it, in three runs of three on a slow link. A reload reported hits 0.5 to 0.8 s after `retire` or `erase` had succeeded. It is what is left of K752.

**Cause.** An executor learns of Valkey's bans only by polling.

**Fix.** None was tried.

**Test.** None.
