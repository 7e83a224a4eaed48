# K1157: Notices fill the log on a list that has often changed

State: Fixed

**Found by** an independent test. After 2,400 erasures and 55 changes of the list, a retired generation was stored and served, and a node of 2 MiB took 819 MiB.

**Cause.** A command puts a ban into up to 16 earlier lists' logs, and each new list got a notice for each of those, and an era for each erased tenant. The limit counted all logs together, and a refusal went unnoticed.

**Fix.** A ban gets one notice. One era for all tenants stands for all but the latest 64. An entry counts once towards the limit, and a node turns away a list that it cannot tell. A new ban costs each list that is in use only its own notice.
In the same run the node now takes 144 MiB. That still grows with the lists times the bans, by about 0.7 KiB each, since no list's log is ever dropped: it may have the only copy of a notice.

**Test.** [test_notices.py](../../tests/tenants/test_notices.py).
