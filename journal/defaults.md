# What is off by default

**The problem.** A new user should get a working store with no flag, and no default may risk a wrong answer. Yet a fleet needs
several things that are off. A reading of every setting found none that said, where it is defined, why it is off.

**The rule.** A switch is off only for one of these reasons. A comment beside it says which, and when to turn it on.

| Reason | Switches |
|---|---|
| It is safe only if the user knows something that kvpact cannot check | `immutable_adapters`, `follow_weight_version`, `harmless`, `shard`, `shards` |
| It needs a name, a path, a port, a key or a service from the user | `--rack`, `--join`, `--data-dir`, `--disk`, metrics, `cpus`, `model_name`, `recipe_file`, `tenant`, the secret, encryption keys, the chart's `memory.storageClass` |
| It costs memory, hits, time or exactness that most requests should not pay | `copies=2`, `retain_s`, `expire_s`, `wait_s`, `share_across`, `KVPACT_COMPRESSION=on` |

Most have an entry of their own. These have none, and their alternatives were reasoned about, not measured:

| Switch | The alternative, and why not |
|---|---|
| Metrics | A default port collides as soon as a machine has two nodes or two replicas. A free port cannot be scraped |
| `cpus` | kvpact could choose cores itself, but does not know which ones the engine's other processes need |
| `model_name` | The fingerprint of the weights could stand alone. The path costs nothing in a uniform fleet, and is what an operator recognizes in `kvpact status --identities` |
| `memory.storageClass` | The cluster's default class is a disk, on which a node's memory stalls |

Compression is the one feature that turns itself on, because it can [tell when it pays](compression.md).
