# K194: a directory that could not be written for a moment started empty later

**Found by** an independent test of the operator's tools.

**How it showed.** The directory was read-only for a second while the map changed. The next restart lost its blocks.

**Cause.** A node that could neither replace nor remove its old memory revoked its witness, for good.

**Fix.** It writes the memory beside the witness, in `/dev/shm/kvpact-map-PORT-IP`, until the directory takes it again.
The next process prefers that copy. The witness is revoked only if both places fail.

**Test.** `tests/membership/test_operator_steps.py`. The older test of a revoked witness now makes both fail.

**Cost.** None.
