# K642: A blank secret in a file with CRLF let in whoever gave a carriage return

State: Fixed

**Found by** an independent test of set-ups in the field. A node listened beyond loopback with that secret, or took it as its old one.

**Cause.** Any bytes counted as a secret.

**Fix.** One that is only white space or a BOM counts as none. Any other still counts byte for byte.

**Test.** [test_odd_environments.py](../../tests/operations/test_odd_environments.py), seen to fail without the fix.

**Cost.** A node that ran on such a secret now refuses to listen beyond loopback.
