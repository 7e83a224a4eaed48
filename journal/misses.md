# Why a request missed, and reloads that are not worth trying

## Causes

Evicted, lost, in flight and never stored were all `absent`. Programs test for that reason, so the cause is a new field.

| Where a node could remember | |
|---|---|
| The policy's ghosts | They are filed under a segment's first block, so a lookup of any other finds nothing. And they know only of evictions |
| A dictionary of ids | A Python loop over every evicted block, and about 100 bytes for each |
| **A table of fingerprints, in C** | 4 bytes a block, and one call for a segment |

A walk's answer has a cause for every block, since a node cannot tell which of them is the chain's first miss: its first lane is also asked about other lanes' blocks.
A node that has come back empty cannot tell a lost block from a new one. Counting all its misses as lost would blame it for every new chat. So `lost` needs
evidence: an exact key, or later blocks of the chain on other nodes.

I first let only positive verdicts carry details. A read that misses everything is a negative verdict, which a rank may reach in three ways, and each dropped the cause.

### Cost

`kvpact bench --replicas 4 --ranks 2 --store-nodes 4 --slice-bytes 16384 --capacity 256MiB --rate 16000 --seconds 10 --warmup 3` on 16 cores, in turn:

| Commit | CPU-seconds of the system | Median |
|---|---|---|
| 22f6838, before | 30.9; 29.3; 31.2; 34.3; 30.1 | 30.9 |
| bc14b41, with causes | 37.1; 33.6; 32.7; 32.4; 31.4 | 32.7 |

The median is 5.8% higher, and inside the earlier range, so these runs cannot resolve 3%. The profile of [retention.md](retention.md) has 1.3% of its samples in the new functions:
0.7% on nodes for walks, 0.3% in completions, and the rest in walkers and evictions.

## Hopeless reloads

A reload's deadline is the time of recomputing it. So a slow store cost each request that wait, and then nearly the whole recomputation.

| Option | |
|---|---|
| Ask the nodes for their queues | A slow path, or a slow rank, is in no node's queue |
| Skip after one late reload | One hiccup, or one slow node of 48, would cost all other hits |
| Let a whole reload through now and then | For a prompt of several seconds, every third request would still pay double |
| **Skip after two, by their speed, and try a quarter of a prefix now and then** | A failed trial costs its request a quarter more |

`tests/client/test_prospects.py` plays requests of 0.8 s one after another against a store that is 4 to 1,000 times slower than computing. The mean
time to the first token stays within 10% of recomputing. That is a model: no real server was timed.

SGLang's ranks decide by their own clocks, and must still make the same calls. So each always matches, and only reports a lower count, of which SGLang takes the least.
It drops a prefetch under its threshold, so a trial that nobody takes becomes a whole reload after 8 s.
