# K684: a pause of etcd ends the chart's drain hook
State: Fixed

Found by an independent test of the operator's tools. The pod's volumes were deleted with 521 of 1,800 retained chains.

**Cause.** Any error ended the hook.

**Fix.** It repeats each step until the node has left, or Kubernetes ends it. That ends caveat X49, but for a hook that runs out of time or is forbidden its question, and for `replicas: 0`.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** While the API server is away, a pod takes up to `drainSeconds` to stop. It serves meanwhile.
