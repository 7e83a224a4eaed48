# K1361: On Valkey, a writer whose date is behind loses its blocks for good

State: Fixed

**Found by** a test of the fixes on real processes. 16 blocks were `stored`, and then missed for everybody. No release has it.

**Cause.** K1165's fix dated a write by its writer alone.

**Fix.** Such an offload fails as `clock` if the server's date is over 1 s later. Taking the later of the two was weighed: it serves late if the server was ahead and is then set right.

**Cost.** A server whose date is ahead fails all expiring offloads, as one of two machines does among nodes.

**Test.** [test_library.py](../../tests/valkey/test_library.py). The script that first showed it now stops at its offload, which fails as `clock`.
