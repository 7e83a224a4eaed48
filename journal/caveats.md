# The manual's caveats

A review of 0.10 listed 50 places where the manual promised less than the design's aims, or less than it once had. They are X1 to X50.
Each is fixed, is a known issue, or breaks no promise. [The bugs](bugs/README.md) have the files of the ids.

## Fixed

| Caveat | See |
|---|---|
| X2, an expiry reaches only one write of a block | K627, K868 |
| X8, part of a fixed list passes for all of it | K626, K864 |
| X11, a move goes on without a sick drive | K702, K857 |
| X12, `retained` speaks only of the first copy | K876 |
| X16, 128 waiting retentions in SGLang | K915 |
| X24, secrets delete each other's blocks | K747 |
| X27, an exact key after a new map or on Valkey | It held already. Neither the bench nor the audit excuses that miss any more |
| X30, a media `uuid` is trusted. The `mm_hashes` of rendered features still are, within their tenant | K790, K904, K908 |
| X33 and X34, a restored node hears of bans late | K6, which names what is left |
| X35, a model's ban waits for its replica. Not for identities that only 0.10 has served | K780 |
| X38, a server's terms miss its hits | K842, K869 |
| X46, a full ZFS or btrfs | K899 |
| X49, a scale-in deletes the claims of a node that was not drained | K684, K865 |

## Known issues

[The list of known issues](../docs/known-issues.md) has X1 (K638), X3 (K541), X5 (K863), X6 (K545), X7 (K513), X9 (K6, on Valkey), X10 (K550), X15 (K795), X18 (K887), X21 (K405), X22 (K525, K470), X23 (K492), X25 (K358),
X26 (K181), X28 (K31, K25), X32 (K867), X42 (K861) and X48 (K882).

## Those that break no promise

These were judged by reading. An independent review was given those with (*), and objected to none.

| Caveat | Reason |
|---|---|
| X4, an early expiry | An expiry bounds only how late a block is served, and promise 9 states the lead |
| X13, a first node that is away (*) | An offload may fail when a fault touches its node. It is not confirmed |
| X14, and X39 (*), parts of 0.9 | Only neighbouring releases work together, and 0.9 is no neighbour of 0.11 |
| X17, a node's queue (*) | Overload may cause a miss. The block is kept, and the reason is `overloaded` |
| X19, a failed migration (*) | Offloads are refused during a fault, and never falsely `stored` |
| X20, a hung drive's memory (*) | It is bounded, and lies inside `--capacity` |
| X29, weights that change unseen; X37, an erased block that is stored again | [The engines' terms](engine-terms.md) |
| X31, another replica's keys after a switch | They are checked against the generation's name. Only a return to the same weights is not, where promise 5 allows hits. It has a test |
| X36, erased bytes in a drained node or in Valkey (*) | The promise excepts both, and the command names them |
| X40, a proxy to a node with no secret (*) | The proxy is a process of that user. A secret keeps its callers out |
| X41, a node is trusted with bans under encryption (*) | Against a hostile node, only secrecy and no forgery are promised |
| X43, a drive's last seconds; X44, retention in memory only (*); X50, the chart's default volumes | Only a block that a drive has is promised to outlast a reboot |
| X45, one damaged file empties a directory (*) | Fixed for a drive's log (K675) and a new capacity (K875). The ledger and the log are the only record of what may be served, so without them the node must miss |
| X47, a rack's first 2 s (*) | A fault may cause a miss. The block is kept |
