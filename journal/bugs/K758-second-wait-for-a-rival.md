# K758: Offloads of growing prefixes fail as `rival_write`

State: Fixed

Found by an independent test at the brief's sizes. 24 to 56 blocks failed in each race of four replicas.

**Cause.** A waiter's patience ended 0.7 s after one long transfer, before the next counted as long.

**Fix.** It ends after 1 s. With 1.3 s, a call outlasted the 2 s of promise 3.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** A waiter behind a rival that has died may wait 0.3 s longer.
