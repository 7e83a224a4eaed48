# K1281: On Valkey, `erase` of a name with its line's end succeeds and erases nothing

State: Fixed

**Found by** an independent test. `kvpact erase $'acme\r'` exited with 0, and all of acme's blocks were still served.

**Cause.** The check for blank space at a name's end was made only for kvpact's own nodes.

**Fix.** On Valkey such a name needs `--force`, whether or not a server has that tenant.

**Test.** [test_erasing_names.py](../../tests/valkey/test_erasing_names.py).
