# K175: a node whose disk had turned read-only died at the next map

Found by an independent test of the operator's tools.

**How it showed.** It served on, and exited when another node joined.

**Cause.** It could not write `kvpact.map`, and removing the old one raised too.

**Fix.** It then removes its witness. So it serves on, and its next process starts empty and
believes nothing of the old file.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** That node's blocks do not outlast its next restart.
