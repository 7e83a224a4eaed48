# K865: a scale-in deletes the volumes of a node that was not drained

State: Fixed

Found by a review of the manual, as caveat X49, which this ends. It took a hook that ran out of time or was refused, or `replicas: 0`.

**Cause.** Kubernetes deleted the claims, and it does not know how the hook has ended.

**Fix.** The StatefulSet retains them. The hook deletes its own once the node has said that it is empty.

**Test.** tests/kubernetes/test_chart.py. It was seen to fail with `whenScaled: Delete`.

**Cost.** The pods' role may delete the claims of the release's first 1,024 pods. If a deletion fails, a later pod of that number stays unready until `kvpact drain --undo`.
