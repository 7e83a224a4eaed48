# K1362: Dead nodes with addresses of their own each count as a machine

State: Open

**Found by** a test of the fixes on real processes. With one of three containers of a lone machine dead, a new replica lost all expiring calls. No release has it.

**Cause.** A member that was never heard counted as one machine for each host.

**Fix.** An executor that has heard all members tells the nodes how many machines they are, and the nodes tell the next. That is left to the addresses only if no living node has been told since its start.

**Test.** [test_store_date.py](../../tests/retention/test_store_date.py). Both scenes of the script pass. What is left is in [test_clocks.py](../../tests/known_bugs/test_clocks.py).
