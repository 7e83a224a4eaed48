# K336: a removed Valkey server that is silent for a moment loses its moved blocks

**Found by** an independent test of the Valkey changes.

**How it showed.** A pause of 4 s after `del-node` lost 474 of 474.

**Cause.** It is asked once, for 0.5 s. See [K222](K222-removed-server-takes-its-labels.md).

**Fix.** None was tried. Waiting for 10 s would keep the slots unserved for as long whenever the server is really gone.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
