# Keeping a conversation on few nodes

**Partly replaced.** Fork points, boundaries and two homes stand. A run now lies on a group of four nodes (`width.md`), which replaced runs on one node, their lengths, stripes, cuts and bushy runs. A home is chosen by its queue (`links.md`).

**Chosen:** runs that start at fork points, with two homes, and copies made by executors.

## The problem

With every block hashed to its own node, one node of 48 away cost three quarters of prefix hits.
[placement.md](placement.md) had rejected fixed runs, since all chats behind a prompt then start on the
prompt's node. A rule has to know where a chain leaves what is stored, and only the store knows.

## Racing writers

If writers may fork anywhere, a walk that stops inside one run misses a longer fork that began earlier.

| Option | |
|---|---|
| Ask for a head at every block | Every node, for every match: what we were leaving |
| The parent's node records each fork | A second write for every new run, to a node that may be away |
| **Forks only at fork points** | The node counts the different next blocks of walks that stop at a block. From the second, the block is a fork point for good. No write is needed, since the walk that is told to fork has just made the mark |

Two shortcuts broke this, and `kvpact check` and the simulation caught both. With both homes out of use
we took a third place, and with the run's node recovering we began a new run. Either way blocks were
`stored` where no walk looked. They now fail.

`match(after=)` has only the later part of a chain.

| Option | |
|---|---|
| Ask up to 16 runs that held the last block, or that a racer could have chosen (5e6a024) | Misses a racer that forked inside the earlier part's misses: 4 of 42,037 on real processes, with no fault |
| Carry the whole chain, and walk it again | A chain in parts costs the square of its length |
| Ask both homes of each of the last 256 blocks | Every node, for every match |
| **End every run at a multiple of the run length, and carry the hashes since the last** | All writers meet again there, so nothing before it matters. The first run after a fork is shorter, so a conversation has half a run more |

## What each part costs

48 nodes, 8 replicas of 2 ranks, a 200-block prompt in a quarter of requests, 20,000 blocks a second
(`python -m benchmarks.chains balance --workload prompt`). Variants of d6984af, single runs on a machine
with other work, so counts are sound and times are not.

| | Busiest / mean, bytes | Its requests a second | Extra bytes | Worst node of 16 paused: hits kept |
|---|---|---|---|---|
| One home | 15.3 | 110 | 0 | |
| Two homes | 14.8 | 101 | 0 | 23% |
| And a shared prefix at both | 7.8 | 75 | 0.1% | |
| And spread over half of the nodes | 1.61 | 141 | 0.2% | 94% |
| Spread over all, in pieces of 4 or more | 1.51 | 142 | 0.2% | |
| **And new runs choose by load at any size** | 1.23 | 144 | under 0.1% | |

- **The walk** is a whole agreement round before the reload. On an idle machine with 8 ranks a match of
  240 blocks took 6.1 ms, and 5.0 ms once it asked ahead about a prompt that it knew. An offload of one
  block takes 3.0 ms there, so the 3 ms target would need a walk that costs nothing. With 16-block
  operations at 4 KiB, a match for each costs a quarter of the rate.
- **The second home** doubles a walk's questions, which go out together: 3.5 and 3.9 ms a match, within
  the noise. By itself it saves no hit. It is what lets new chains avoid a dead node.
- **Copies** are few bytes, but every piece is a request for each reader. Block by block, agents' busiest
  node took 124 requests a second against 99 with plain keys; with pieces, 81 against 76.

A reader still asked every stripe's node, so at 30,000 blocks a second agents' busiest node took 120
requests a second against 97 with plain keys. Since bf1d951 there are four sets of stripes, and a reader
uses one: 86 against 98, and 65 when replicas keep the prompt.

## Racing on a new prompt

Each prompt of the `race` workload is read for 0.3 s and never again, and 80 of them fall unevenly on
48 nodes: 2.1-2.4 times the mean at 59acd2a. Two things pile up on a prompt's node. One is the prompt's
reloads. The other is the racers' own chats, which all join its run, since none has yet seen another.

- A *cut* (bf1d951) starts new runs at blocks 64, 128 and 192 of a new chain. That commit also has nodes
  remember their load for 10 s.
- A run is *bushy* when it holds 64 blocks beside a chain's own. That chain then forks.

`python experiments/placement/walks.py`, four seeds. Each cell has the busiest node over the mean, and
the hits kept with the mean / the worst node away. A slow race has 30,000 blocks a second and the others
60,000. Cached replicas keep prompts themselves.

| | Race | Cached | Slow race | Cached | Race of 32 | Cached | Agents, no prompt |
|---|---|---|---|---|---|---|---|
| Neither | 1.70; 97.9% / 96% | 1.60; 97.7% / 96% | 1.94; 97.9% / 96% | 1.98; 97.7% / 95% | 2.80; 97.9% / 94% | 2.37; 97.7% / 94% | 1.48; 94.7% / 93% |
| Cuts for all (bf1d951) | 1.23; 95.0% / 93% | 1.50; 91.8% / 86% | 1.45; 95.0% / 91% | 1.72; 91.8% / 86% | 1.70; 95.0% / 90% | 2.11; 91.8% / 81% | 1.42; 89.7% / 86% |
| And bushy runs | 1.20; 94.8% / 93% | 1.22; 91.0% / 87% | 1.36; 94.8% / 92% | 1.40; 90.9% / 85% | 1.63; 94.8% / 91% | 1.64; 90.9% / 81% | 1.42; 89.7% / 86% |
| **And cuts only where they pay** | 1.19; 94.8% / 93% | 1.27; 96.8% / 95% | 1.37; 94.8% / 91% | 1.50; 96.8% / 95% | 1.66; 94.8% / 91% | 1.72; 96.7% / 93% | 1.48; 94.7% / 93% |
| The same with one cut | 1.33; 96.7% / 95% | 1.27; 96.8% / 95% | 1.61; 96.7% / 94% | 1.51; 96.8% / 94% | 2.03; 96.7% / 93% | 1.72; 96.7% / 93% | 1.48; 94.7% / 93% |
| With a cut every 32 blocks | 1.14; 91.4% / 89% | 1.27; 96.8% / 95% | 1.23; 91.3% / 88% | 1.49; 96.8% / 94% | 1.44; 91.3% / 85% | 1.72; 96.7% / 93% | 1.48; 94.7% / 93% |

Cuts alone were a wrong guess. They did little for cached replicas, and each part is another node that
a match needs, so two workloads fell below 93% of hits kept. A chain is now cut only if it has at most
384 blocks, and its replica has lately reloaded some chain from its first block. Remembering load for
30 s changed nothing. A race of 32 replicas misses the target: 22 s then hold only 40 prompts.

On 48 running nodes at 30,000 blocks a second, on a busy machine:

| | Busiest / mean | Cached | Copies |
|---|---|---|---|
| bf1d951 | 1.49 | 1.99 | 0.2-2.4%, and 26% on starved cores |
| Bushy runs, and fewer cuts | 1.28-1.35 | 1.42-1.46 | 2-35% |
| **And no copy in a shared prefix's first second** | 1.34 | 1.42-1.46 | 0.0% |
| The same at 60,000 blocks a second | 1.20 | 1.26 | 0.0% |

With each running node paused in turn, the race kept 99.1% of its hits and 93.8% at worst; cached, 98.5%
and 95.6%. That is more than the model keeps. The likely cause is that the probe repeats its requests,
which gets some prompts copied.

The copies were a surprise. A racer that comes late makes a fork point at the prompt's end, eight chats
pass it, and the prompt is copied five times just as it goes out of use. Counting a run as bushy only for
chains that have joined it did not cure that; waiting did. A prompt that lasts just over a second is
still copied in vain. Valkey's walk has neither bushy runs nor the wait.

## Who copies

Nodes of a fixed list do not know each other, and Valkey cannot dial out. So a replica reloads into a
private buffer and offloads from it, by ordinary agreed operations. A copy has its own key. Hiding copies
behind one key would have saved the walk its questions, but a copy could then outlive a newer write.

## Run length

Same machine. Hits are for agents with 1,000-block prefixes, 8 nodes paused in turn. The waits are for the
chat trace with each node capped at 6 MB/s, about a quarter used, so the links set them and not the CPU.

| Blocks a run | Hits kept, mean / worst | Reload p50 / p99, ms | Busiest / mean |
|---|---|---|---|
| Plain keys | | 75 / 255 | 1.18 |
| 32 | 75% / 71% | 49 / 327 | 1.26 |
| 64 | 87% / 85% | 62 / 347 | 1.36 |
| 128 | 93% / 91% | 91 / 471 | 1.34 |
| 256 | 96% / 93% | 140 / 691 | 1.49 |

128 is the shortest that keeps 93%, and costs 1.85 times the p99 of plain keys on capped links. So a run
has at most 2 GiB, which is 128 blocks of 16 MiB. Smaller blocks take less of a link's time, and get 256.

On an idle machine at 59acd2a, with links of 25 MB/s a tenth used, the reload p99 was 141 ms with plain
keys, and 137, 122, 90 and 115 ms with runs of 256, 128, 64 and 16 (one run each). So the cost above
appears only when links are busier, and by p99 alone 64 is best. It would keep 87% of agents' hits.

## A node that has just come back looks idle

A new chain goes to the less loaded of two homes. `kvpact bench` under random faults once broke promise 6
at c63a8be: a restarted node got 541 blocks where its share was 285. Our reading is that its load still
counted the time it was away, so it won every comparison. Load is now ignored for 20 s after either home
has had trouble. Six runs under random faults then kept the promise. The failure was rare before, so six
runs are weak evidence.

## An independent check of the whole-prefix promise

The simulation's chains are too short for cuts, so `tests/racing.py` races four real replicas on trees of
chains of up to 1,500 blocks, with `after=` and `extend`. No match fell short in 154,000 checks on 2 to 7
nodes (1,777 cut chains) or in 12,000 on 1 to 6 Valkey servers (116). The quick test fails if a walk skips
fork points or cuts, or if a writer starts a run anywhere. One offload failed in one of 52 runs, on
overbooked cores. Its reason was not recorded, and 20 more runs of that seed did not show it.

Reading found one bug. A walk that had asked ahead about a viral prompt's stripes, and then ran out of time
inside the prompt, planned 166 blocks for a chain of 100, or raised `IndexError` if copies were due. It now
ignores such stripes.
