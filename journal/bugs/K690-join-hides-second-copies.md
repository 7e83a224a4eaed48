# K690: A join while a rack is away hides second copies

State: Fixed

Found by an independent test of the cluster. Reloads missed for 0.2 to 0.5 s at each join.

**Cause.** An empty newcomer took the second's place in the succession at once.

**Fix.** While the owner is away, readers also ask the first four nodes outside its rack. That covers three newcomers ahead of one second,
and not more.

**Test.** `tests/transfer/test_seconds.py`.

**Cost.** Up to three more questions while an owner is away.
