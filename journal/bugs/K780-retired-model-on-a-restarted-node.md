# K780: `retire --model` passes over a node that has restarted
State: Fixed

Found by an independent test of the operator's tools. The command said "2 of 2 nodes", and one kept 88 retained blocks and their bytes. None was served.

**Cause.** A node knew an identity's model only from its replicas, and forgot it at a restart.

**Fix.** Nodes save it, which ends X35 for identities that this release has served. The command also retires each identity that any node names for the model.

**Test.** tests/operations/test_retired_models.py.

**Cost.** A note, `models`.
