# Kubernetes

## Scaling in, and not on a restart

Kubernetes runs one hook and sends one signal, whatever its reason for stopping a pod. A drain at each restart would move every block twice in a rollout.

| Option | Outcome |
|---|---|
| The operator drains before scaling | Still works, but `kubectl scale` alone would lose blocks |
| An endpoint on the node that drains it | The metrics port has no secret, and the hook would still not know when to call it |
| The wanted count in a ConfigMap | It reaches a pod late, and `kubectl scale` does not change it |
| **The hook reads its StatefulSet** | Chosen. It needs `get` on that one object |

The hook names its node by what runs at the pod's address now. Addresses are reused, so the map may list another node there.

A drained id stays out of the store, and later erasures do not reach its volumes. So the chart has Kubernetes delete the claims of a pod that is scaled away.
The price is that scaling to 0 deletes them all, with no drain. The manual first offered that as the way to stop a store. It now says `helm uninstall`, and a test does that.

## Addresses, racks and probes

Nodes advertise their pod's address. A stable name would only add DNS caches to a map that already follows a node to any address.
A pod cannot be given an arbitrary label of its machine, so an init container asks for it. A restart of the node's container then needs no API server.

The probes are answered beside the loop, from the time of its last turn. An answer that only showed a living thread would pass for a stuck node.
One that needed etcd would have all nodes restarted in an outage, which is when they start worst.

## The test

Rendered templates alone would not show whether the roles suffice, the budget holds or the claims go. A real API server, scheduler and controller manager
start in 5.5 s, so only the kubelet is a stand-in. The two stories take 21 and 18 s.
