# Bugs without a file of their own

The [known issues](../../README.md#known-issues) say how each open one shows.

| Id | State | Found by | Bug |
|---|---|---|---|
| K201 | Fixed | A reading of the ranks' links | A rightful rank was refused for good while its address was silent |
| K202 | Fixed | A review of the membership simulation | A successor that reached etcd 1 s late let a backup's nodes serve |
| K203 | Fixed | The same review | A node took its own pause for an outage of etcd |
| K204 | Fixed | The same review | `kvpact up --etcd` could announce a store whose nodes had no leases |
| K205 | Fixed | Work on Valkey's reshards | A scale-in could empty the server that took the slots |
| K206 | Open | An independent test of the core | Caused by the fix of K8, which cannot tell a rank that is ahead from one that repeated a switch. The old behaviour mixed weights |
| K207 | Open | The same test | Caused by the fix of K21, which judges each connection although many share one link |
| K208 | Open | Work on the Valkey backend | Not traced. Release 0.4 has it too |
