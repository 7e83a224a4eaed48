# K606: In a large fleet, executors ended and healthy nodes were taken for sick

State: Open

**Found by** a scale model of a fleet. Healthy nodes were briefly taken for sick, some agents' reloads were shed, executors on one VM ended, and `kvpact retire` was not confirmed.
The logs were not kept. The worst VM lost 29% of its busy time to other tenants. [Its design entry](../fleet-0.10.md) has the runs.

**Tried.** `kvpact bench` on three busy cores, with CPU withheld in bursts by `throttle`. One run each, of 60 s with 24 nodes in etcd, or in the last row 25 s with four.

| CPU withheld from | Bursts | Result |
|---|---|---|
| Replicas' whole machines | 0.45, 0.7 and 2 s | No node was taken for sick, and no executor ended |
| Twelve nodes, during a switch and a `retire` | 0.3, 0.9 and 2.4 s | Nodes were taken for sick 156 times, after 0.8 s of silence. No promise was broken |
| An executor alone | 0.6 and 1.5 s | At 1.5 s its keeper killed it, and the checker gave the fleet's flag: a process ended that no fault was aimed at |

**Cause.** So stolen time of a second or more would explain two of the four symptoms, and both reactions are by design. A sleeping executor whose own virtual core is stolen looks frozen
to a keeper on another. That this happened in the fleet is not shown. The shed reloads and the unconfirmed `retire` did not appear.

One more way to take such a node for sick was [K270](K270-starved-node-taken-for-sick.md), which is fixed.

**Test.** tests/known_bugs/test_stolen_time.py stages those two symptoms, and both are expected to fail. It withholds the executor's core by a signal, so a fix that asks the kernel about stolen time would need another test.
