# K229: `retire` swapped Valkey's library under an older fleet

**Found by** an independent test of Valkey as the store.

**How it showed.** The command refused a generation as unknown, and the fleet's next reshard never ended.

**Cause.** It loaded its own library to ask when the generation was last written. The swap forgot that, and 0.4 cannot
hand slots over.

**Fix.** `retire` calls whichever library the server has, and loads none.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** None was seen.
