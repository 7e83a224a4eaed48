# K223: an upgrade emptied a Valkey server that was silent for 0.25 s

**Found by** an independent test of Valkey as the store.

**How it showed.** A pause of 1.5 s during another member's swap cost all 991 blocks of the paused one. Busy cores did
the same.

**Cause.** An old library can say only whether it saw a given process. A silent member's was unknown, and so counted as
another.

**Fix.** The swap waits until each member answers, or is known to have stopped. Assuming the same process would lose
what the library knew of a twin.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** While a member is silent and not yet marked as failed, the new release can use no server that still needs its
swap.
