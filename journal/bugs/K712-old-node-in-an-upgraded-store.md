# K712: a node of an earlier release rejoins an upgraded store
State: Fixed

Found by an independent test of the operator's tools. Offloads with a tenant failed, and another node's drain never ended.

**Cause.** Editors ignored a record's level.

**Fix.** They drain a node below the level in force, and let it in again once it is upgraded. Merely leaving it out would not do, since it may be an editor itself. `kvpact status` gives the cause.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** If it is an editor, it has its share for the second or two that this takes. The map has a new field, `outdated`.
