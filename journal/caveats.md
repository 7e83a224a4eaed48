# The manual's caveats

A review of 0.10 listed 50 places where the manual promised less than the design's aims, or less than it once had. They are X1 to X50.
Each is to be fixed, become a known issue with a test, or be shown to break no promise. This is how far that has come.

| State | Caveat | See |
|---|---|---|
| Fixed | X2, an expiry reaches only one write of a block | K627 |
| Fixed | X35, a model's ban waits for its replica. Not for identities that only 0.10 has served | K780 |
| Narrowed | X8, part of a fixed list passes for all of it. Left: nodes that no replica has called since they were empty | K626 |
| Narrowed | X11, a move goes on without a sick drive. Ended for retained blocks and a taker's drive | K702 |
| Narrowed | X30, a media `uuid` is trusted. Left: within a tenant, and `mm_hashes` on `/inference/v1/generate` | K790 |
| Narrowed | X32, a node that was given up on misses bans. `--gone` now refuses a running one | K725 |
| Narrowed | X38, a server's terms miss its hits. Left: `copies`, with a test that is expected to fail | [The engines' terms](engine-terms.md) |
| Narrowed | X45, one damaged file empties a drive or a directory. Ended for a drive's log | K675 |
| Narrowed | X49, a scale-in's hook gives up. Left: its time running out, a refusal, and `replicas: 0` | K684 |
| Known issue | X1 (K638), X3 (K811, K541), X6 (K545), X7 (K513), X10 (K550), X22 (K525, K470), X23 (K492), X24 (K747), X25 (K358), X26 (K181) | [The README](../README.md#known-issues) |
| Argued, but not checked by another | X29 and X37 | [The engines' terms](engine-terms.md) |

These have had no attempt, and have no test:

| Kind | Caveats |
|---|---|
| A banned or expired block may be served | X9, a silent copy of the bans is passed over. X33 and X34, a restored node hears of bans late. X39, 0.9 copies a prompt without its expiry. X41, a node is trusted with bans even under encryption |
| Bytes stay, or a stranger gets in | X36, erased bytes in a drained node or in Valkey. X40, a proxy to a node with no secret |
| A stored block may be lost | X12, `retained` speaks only of the first copy. X42, a removed key. X43, a drive's last seconds. X44, retention in memory only. X46, a full ZFS or btrfs, and slow reads. X50, the chart's default volumes |
| A block may miss, or an offload fail | X4, an early expiry. X5, dates that are set back. X13, a first node that is away. X14, parts of 0.9. X17, a node's queue. X19, a failed migration. X21, a flood. X27, an exact key after a new map. X47, a rack's first 2 s. X48, a new address without etcd |
| Time or memory | X15, `wait_s`. X16, 128 waiting retentions. X18, paused keepers. X20, a hung drive's memory. X28, slow calls in a fleet |

[The bugs](bugs/README.md) have the files of these ids.
