# K714: With an old backport such as `pathlib` installed, no executor started

State: Fixed

**Found by** an independent test of the core. `wait_ready` raised an ImportError of the child.

**Cause.** kvpact's folder, which is site-packages, came before the standard library in the child's path.

**Fix.** The standard library comes first.

**Test.** [test_odd_environments.py](../../tests/operations/test_odd_environments.py), seen to fail without the fix.

**Cost.** None.
