# K392: A Valkey server that restarted just after a link opened is emptied at the upgrade

Found by an independent test of the Valkey changes. Release 0.6 alone does not have it.

**How it shows.** A server restarted within about 2 s of a link's opening, and 0.6 filled it again. The swap then
emptied it, in 8 of 8 runs. With the restart 3 s later nothing was lost.

**Cause, by reading.** A server's start is worked out from its uptime, which is rounded. So its earlier process
seems to have been met during this one's life, and passes for another server at its address. No fix has been tried,
and it has no test of its own.

**How it ended.** With [write-once blocks](../valkey-write-once.md) nothing empties a server, and no start time is worked out. See
the restarts in `tests/valkey/test_moves.py` and `test_upgrade.py`.
