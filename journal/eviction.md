# Eviction

**Chosen:** blocks in tiers by number of sightings, evicted by the worth that each node learns for a
tier and an age (`store/eviction.py`), with [shelter](#one-model-starving-another) for an identity that would
do better under LRU. The first design, learned lifetimes for single blocks, comes
first here; its figures are from the scripts at aed237f. [The second](#runs-a-floor-and-worth) follows.

## The problem

At the fleet's peak the store turns over in 31 s, and a chat returns after about two minutes. LRU
then hits 4.9% of the Mooncake FAST'25 conversation trace (Apache-2.0), of a possible 36.6%, and 4.2
of those points are the system prompt. Policies that do better there do worse than LRU in a large
store, and an operator should not have to choose. A node also sees only a hashed share of each chain,
while a hit counts only if every earlier block hits too.

## Options

`python experiments/eviction/compare.py TRACE` prints the simulated figures. Capacity is in seconds of
new blocks; a request reloads its stored prefix and offloads the rest. Prefix hits, on 1 / 48 nodes:

| Policy | 31 s | 120 s | 600 s | Worst ratio to LRU, synthetic |
|---|---|---|---|---|
| LRU | 4.9 / 4.6% | 14.2 / 12.2% | 32.8 / 32.3% | |
| SIEVE | 5.7 / 4.9% | 10.0 / 8.5% | 28.0 / 26.6% | not run |
| S3-FIFO | 7.4 / 5.8% | 16.3 / 14.6% | 29.0 / 28.3% | 0.02 |
| Second sight, unbounded memory | 8.1 / 6.3% | 18.1 / 16.7% | 28.4 / 27.8% | not run |
| Second sight, 4 capacities of memory | 9.9 / 8.1% | 18.5 / 17.0% | 28.4 / 27.8% | 0.01 |
| ARC | 7.2 / 5.7% | 16.1 / 12.2% | 31.5 / 30.8% | 0.75 |
| ARC, 8 capacities of ghosts | 7.9 / 5.7% | 17.4 / 15.2% | 31.6 / 31.0% | not run |
| **Learned lifetimes** | 9.7 / 7.4% | 18.2 / 16.0% | 33.1 / 32.5% | 0.95 |

The last column is for nodes of at least 60 blocks. LRU and SIEVE match an earlier simulator's figures
to the digit, and S3-FIFO to 0.4 points. Second sight was 9.6, 17.9 and 21.3% there; this version lets
new blocks use spare room, which is the likely cause of the gap at 600 s.

Fixed rules assume that a block seen twice is worth more than a new one, and collapse when that is
false. ARC adapts, but its nodes keep fewer whole prefixes: 1.25x LRU on 48 nodes. The winner
measures at what age each tier's blocks return, and gives room where it earns most.

## Data it was not tuned to

Constants were chosen on the first half of the trace and on one seed of seven synthetic workloads.
The whole trace was also looked at between changes. Ratios to LRU, on 1 / 4 / 48 nodes:

| | 31 s | 120 s | 600 s |
|---|---|---|---|
| Whole trace | 2.00 / 1.89 / 1.62 | 1.28 / 1.27 / 1.31 | 1.01 / 1.01 / 1.01 |
| Second half, from cold | 1.81 / 1.74 / 1.53 | 1.15 / 1.14 / 1.15 | 1.00 / 1.00 / 0.99 |
| Blocks split in ten (about 50 tokens) | 2.00 / 1.93 / 1.77 | 1.29 / 1.26 / 1.24 | 1.01 / 1.00 / 1.00 |

Synthetic traffic with new seeds, over seven capacities and the three node counts:

| Workload | Ratio to LRU |
|---|---|
| Agent loops; with scans; in lock step | 0.96-1.14; 0.97-1.14; 1.00-1.49 |
| Zipf documents; with scans | 1.02-1.50; 1.12-1.43 |
| A scan read twice; a cyclic loop | 1.00-1.01; 1.00-1.06 |
| Abrupt shifts between kinds | 0.98-1.25 |
| Tree search (no part in tuning) | 1.00-1.20 |
| Documents popular only while new | 0.95-1.01, but **0.91** on nodes of 15 blocks |

## On a running cluster

`kvpact bench --trace TRACE --speed 20 --ranks 2 --slice-bytes 512 --slots 4096 --store-nodes N
--capacity BYTES`, against the same code with the `baseline` tag's LRU. A 32-core AMD EPYC VM, busy
with other work. No run had a violation.

| Capacity | Nodes | Blocks a node | LRU | Learned | Ratio |
|---|---|---|---|---|---|
| 31 s | 1 | 1,602 | 5.1% | 8.9% | 1.75 |
| 31 s | 4, two runs | 401 | 4.9% | 8.0, 8.2% | 1.64, 1.67 |
| 31 s | 48 | 33 | 4.7% | 6.5% | **1.39** |
| 31 s, blocks split in ten, 1 rank, speed 10 | 48 | 334 | 4.8% | 7.3% | 1.52 |
| 120 s | 4 | 1,550 | 14.0% | 17.8% | 1.26 |
| 600 s | 4 | 7,752 | 32.7% | 32.8% | 1.00 |

At 31 s the cluster gains less than the simulation. The likely cause, not isolated: the trace arrives
in bursts of about a tenth of that capacity, and their staged slices push out blocks worth keeping.
The fleet's nodes hold about 39,000 blocks each.

## Wrong guesses

- **Letting each tier have its best lifetime.** It won on loops, but gave 1.29x in place of 1.49x at
  31 s on 48 nodes, and 0.93x at 600 s. Lifetimes that never fall with the tier keep a chain's head
  for as long as its tail.
- **Raising the upper tiers after sharing the room out.** That spent room twice and starved new
  blocks: 0.75x on documents popular only while new. Such tiers are now pooled before the sharing.
- **Using a block's place in its operation.** An operation's last block returns 1% of the time, yet
  a tier for it gained under 1%. A tier for short operations gained 3% on chat and lost 3% on agents.
- **A longer memory.** 16 capacities of ghosts did worse than 8. One capacity gave only 1.30x.
- **One half-life in turnovers.** At 16, a change from chat to a scan read twice cost 7%; at 8, tiny
  nodes had too few samples. It is now 6 turnovers plus 600 blocks.

## What it cost

On a node of 40,000 blocks, `add` takes 1.5-1.9 µs, `touch` 1.0-1.4 and `evict` 1.9-2.5 (LRU: 0.4-0.5,
0.1-0.2, 0.3-0.5). A node remembers up to 7 evicted ids for each block held, and never more than 262,144
beyond one for each; so past about 44,000 blocks it looks less far back. While blocks seen once are not
paying, a full node could evict one within moments of storing it. What was learned is lost on a restart.

## Runs, a floor, and worth

Two things changed. A full node of 1,600 blocks evicted part of 29% of new offloads within 2% of a
turnover, so a block now stays until a tenth of the capacity has been written after it. And a chain
lies in runs, so a node sees whole conversations, but few: at 2,000 blocks it holds about eight. The
target was 1.8 times LRU's hits at 31 s of capacity.

`compare.py` now drives the real index, with each block split in ten. Prefix hits, and their ratio
to LRU's. The rivals have no floor:

| Policy | 31 s: 2,000 blocks a node | 4,000 | 16,000 | 120 s | 600 s | 31 s, plain keys | Worst ratio, ten other workloads |
|---|---|---|---|---|---|---|---|
| LRU | 4.9% | 4.9% | 4.9% | 13.5% | 32.7% | 4.9% | |
| SIEVE | 1.07 | 1.10 | 1.16 | 0.70 | 0.84 | 1.16 | not run |
| S3-FIFO | 1.39 | 1.48 | 1.45 | 1.18 | 0.88 | 1.44 | 0.02 |
| ARC | 1.39 | 1.47 | 1.62 | 1.24 | 0.96 | 1.59 | 0.94 |
| Second sight | 1.88 | 1.98 | 2.02 | 1.33 | 0.86 | 1.99 | 0.02 |
| Worth that may rise with age | 1.80 | 1.84 | 1.97 | 1.23 | 1.00 | 1.74 | 0.26 |
| **Worth** | 1.79 | 1.88 | 1.94 | 1.27 | 1.00 | 1.83 | 0.95 |
| The same with no floor | 1.82 | 1.95 | 2.03 | 1.30 | 1.00 | 1.91 | not run |
| The same with no standing guess | 1.73 | 1.81 | 1.92 | 1.30 | 1.01 | 1.78 | not run |

On 48 simulated nodes under shifted copies of the trace it gives 1.76 at 2,000 blocks a node and 1.80
at 4,000. Four running nodes of 4,005 blocks gave 1.80 (8.81% against 4.89%; one run of `python -m
benchmarks.chains eviction --nodes 4 --copies 1 --rate 20000 --ranks 1 --slice-bytes 512 --seconds 120
--warmup 20`). So that version reached the target from about 4,000 blocks a node, and missed it below. The fleet's
nodes hold 39,000.

The steps, in hits at 2,000 blocks a node:

| Step | Hits | Why |
|---|---|---|
| Learned lifetimes with the floor (76226aa) | 7.7% | A long offload pushed out valuable blocks, since everything else was too new |
| The write that needs room counts towards the tenth (c27de50) | 8.2% | |
| Worth in place of lifetimes (6ee753b) | 8.4% | Lifetimes share the room out for the mean load, which a small node seldom has. A ranking is right at any load |
| A guess that a block seen more often returns more often | 8.7% | Learning took 13 turnovers, and the upper tiers stay sparse for good |

The constants were chosen on the whole trace, on the unit tests' workloads and on one seed of eight
synthetic ones. The table's last column uses another seed. Two unit tests pass by under 1%: the
ranking is a little worse than lifetimes were on documents that are popular only while new.

Wrong guesses:

- **More features.** Trained on one half of the trace and judged on the other, the last gap, the
  chain's length or the size of the turn gained 3-5%. Giving a turn's new blocks the tier of their
  conversation lost 5%. None was built.
- **Worth that rises with age** (a Gittins index), so that a chat which has waited outlives one that has
  just left. It is best in theory and on loops, but nodes then drop different parts of a plain chain.
- **Evicting a cohort at a time**, lowest tier first. That is LRU only to within a quarter of a turnover,
  and it cost 31% on a scan read twice. Cohorts of equal worth are now merged by last use.
- **Shorter runs**, for more samples. Runs of 32 blocks did worse than runs of 125.
- **A floor counted from the last use.** It needs no state, but when every block has been read lately
  all are protected, and the new one goes first.

## Depth, late returns and bursts

On 48 running nodes of 2,003 blocks (`python -m benchmarks.chains eviction`, where LRU hits 5.01%) the
target was still missed. One run a figure, on six cores of a busy machine:

| | Hits | Ratio |
|---|---|---|
| 59acd2a | | 1.70-1.75 |
| e5a065b: of equal worth the deepest run goes first, a prompt return rises two tiers, and ghosts last 32 turnovers | 8.87% | 1.77 |
| Depth discounts worth, and the guess follows the node's usual ages of return | 8.96% | 1.79 |
| **And a return past the horizon keeps its tier, and late returns count for less** | 9.14%, 9.15% | 1.83 |

Another run, of constants close to the last row's, shared its cores with simulations. It stored only
81.5% and gave 1.56.

`compare.py` gave 0.3 points more than running nodes. The cause is bursts: the trace's requests come ten
at a time, and their staged blocks push out old ones before any new one may go. `placement/walks.py
--trace` stages a burst before it publishes, and came within 0.03 points of the last two rows. The options,
in that model, as means of two or three hash seeds that differ by up to 0.15:

| Option | Hits |
|---|---|
| The third row above | 8.96% |
| With no bursts | 9.16% |
| With no depth; with discounts down to 0.93, or to 0.3 | 8.66%; 8.88%, 8.89% |
| Depth from the chain's start, not the offload's | 8.94% |
| Worth that may rise with age | 8.64% |
| Three or four grades of promptness | 8.93%, 8.95% |
| A horizon of 6 or 12 turnovers, not 8 | 8.67%, 8.97% |
| A new chain takes the home with the most unread blocks, the fewest, or the cheapest victims | 8.93%, 8.80%, 8.87% |
| 8, 24 or 32 runs a node, not 16 | 8.69%, 9.08%, 9.06% |
| A late return goes back to the first tier | 8.91% |
| A late return keeps its tier | 9.06% |
| And `LEAST_WAITING_SHARE` 0.75, not 0.5, with a guess of 6 turnovers | 9.13% |
| **The same with a guess of 1.5** | 9.11% |
| The same with 24 runs a node | 9.13% |

Hits against e5a065b's, in `compare.py`'s cells with seed 23:

| Workload | Ratio |
|---|---|
| The trace at 15, 60, 120 and 600 s | 1.00, 1.04, 1.03, 1.01 |
| At 31 s: on one node; with plain keys; its halves | 1.05; 1.03; 1.01, 1.03 |
| Agents; with scans; in lock step | 0.99-1.03; 0.99-1.01; 1.00-1.10 |
| Documents; with scans | 1.00-1.01; **0.988**-1.01 |
| Read twice; a loop; news | 1.00-1.01; 1.00-1.01; 1.00-1.03 |
| Shifts; tree search | 0.99-1.01; 0.99-1.00 |

The loss of 1% on documents with scans shows in six cells of nine, so it is not noise. The constants
were chosen on the whole trace, and this table was looked at between changes.

Wrong guesses:

- **The floor is what costs hits.** Without bursts it costs 0.3 points. With them it cost nothing on 8
  nodes, since staged blocks cannot go either.
- **Shorter runs.** They gain as much as the rule for late returns, but the gains do not add up, and a
  chain would need more nodes.
- **A heavy guess.** At 6 turnovers it cost agents 7% on small nodes. Its new shape alone cost news 3%,
  which `LEAST_WAITING_SHARE` won back.
- **More features, again.** One large node with the best fixed lifetimes for each count of sightings gets
  9.8% on held-out parts of the trace. No other feature of a request raised that by over 0.01.

## One model starving another

Worth was learned over all identities at once, in bytes. Beside a model with large one-off blocks, a
model whose chats needed 3% of the node fell from all of its hits to none: its new blocks looked like
the other's. Two designs were built.

- **Shares.** Each identity gets the room that an LRU would give it, and learns by itself what to keep
  there (`experiments/eviction/lru-shares.patch`). That is fair by construction.
- **Shelter.** One ranking, as before. The node also counts each identity's hits against those that an
  LRU would have given it. While an identity is in debt, its blocks stay for as long as an LRU's would.

`experiments/eviction/groups.py` deals the chat trace over four indexes in pieces of 16 blocks, as
running nodes get it. With several identities, each conversation belongs to one. Prefix hits over
LRU's at 31 s of capacity, and the same for the identity that did worst:

| Identities | 1 | 4 | 32 |
|---|---|---|---|
| One ranking (d101ca9) | 1.86 | 1.87; 1.70 | 2.05; 1.10 |
| Shares | 1.85 | 1.51; 1.41 | 1.06; 0.88 |
| **Shelter** | 1.86 | 1.88; 1.67 | 2.01; 1.11 |

Shares were expected to win, and lose most of the gain. A chat returns after four turnovers, and in
that time a small identity's share has often fallen to nothing. Learning worth for each identity, under
one ranking, was dropped on paper: it still starves whoever earns the fewest hits for its room.

Shelter must end now and then, or the node could never learn that it is no longer needed. A starved
identity then loses one round of hits before the node sees the misses. Each node of a group does that at
its own time, and a chain needs all four. So what an identity is owed matters:

| Owed, of LRU's hits | A starved identity on one node | On four | The trace at 124 s |
|---|---|---|---|
| Nothing | 0.06-0.85 of LRU | 0.06-0.33 | 17.8% |
| 0.95 | 0.94-0.98 | 0.86-0.88 | 17.9% |
| 0.98 | 0.97-0.99 | not run | 16.6% |
| 0.9, and 0.98 while in debt | not run | 0.93 | 17.8% |
| **0.9, and 0.99 while in debt** | 0.97-0.99 | 0.95-0.96 | 17.8% |

At a flat 0.98, the few hits that a new node gives up while it learns made it an LRU for most of the
hour. The workloads on one node are those of `tests/store/test_shelter.py`. On four, they are 300
documents with scraps, beside chats of 60 to 100 blocks of which all or a fifth return.

Dealing chains in pieces cost nothing that could be measured: 1.86 on four nodes of 4,005 blocks,
against 1.88 for whole runs. Nothing in the policy needs a node's blocks to be consecutive. Four running
nodes of that size hit 9.5% where LRU hits 4.93% (two runs on a busy machine; the command, and a third
run that was overloaded, are in
[sizing](sizing.md)).

## Hits that were lost with groups of four

On 48 running nodes of 668 blocks, 4b10905 hit 1.42 times as much as an LRU, where d101ca9 had 1.67.
`python -m benchmarks.chains.model eviction --nodes 24` has nodes of that size, with the real walk and no
network. It showed the loss too. There were two causes.

**Shelter, set off by chance.** An LRU hits under 1% of this trace beside the prompt. So one unlucky
miss put a node's only identity in debt. The node then acted as an LRU, and thereby earned only a
hundredth of those few hits towards the debt. In an early run of the model, 11 of 24 nodes were in that
state for 5-69% of the time. Each cut short the chains of its whole group. Now an identity is forgiven 1% of the bytes that it writes, times its
share of the node's writes. A flat 1% failed `test_shelter.py`: it is a fifth of a small identity's
hits if few of its chats return.

**Long runs on small nodes.** d101ca9 kept a run under a sixteenth of a node. A run of 1,024 blocks takes
over a third of each of four nodes of 668, and pushes out blocks that have proved their worth. On nodes of under 4,096 blocks, a run now
goes on over both its homes after 256 blocks ([width.md](width.md)). The fleet's nodes hold 39,000.

Prefix hits in the model. Several figures in a cell are hash seeds. d101ca9's are from its `placement/walks.py`,
with the same requests and bursts.

| | 24 nodes, 31 s | 8 nodes, 31 s | 24 nodes, 120 s |
|---|---|---|---|
| LRU | 4.93% | 4.93% | 14.2% |
| d101ca9 | 7.88, 7.86, 8.05% | 8.68% | 17.3% |
| 4b10905 | 7.30, 7.67, 7.62% | 7.93% | not run |
| Forgiving alone | 7.46, 7.68, 7.60% | 8.84% | 16.2% |
| Both homes alone | not run | not run | 15.5% |
| **Both** | 8.06, 8.07, 8.08% | 8.97% | 16.8% |

So at 120 s, half a point of the loss remains. Forgiving 2% or 4% gave 16.9% there. That column set the limit of
4,096 blocks. These cells had no part in any choice:

| 24 nodes | 15 s | 60 s | 31 s, the trace's second half |
|---|---|---|---|
| d101ca9 | 4.88% | 11.85% | 7.73% |
| Now | 4.89% | 11.91% | 7.70% |

On 48 running nodes of 668 blocks, one run on a busy machine now hit 8.00%, or 1.63 times an LRU's
(`python -m benchmarks.chains eviction --copies 2 --rate 20000`).

Over LRU's hits in the model, one node has 1.95 at 31 s, four have 1.89, and 24 have 1.00 at 600 s.

Wrong guesses and other options, on 24 nodes at 31 s, against 7.45%:

- **Four nodes evict a chain each on their own**, and one's loss spoils the others' pieces. That was the
  first guess, but runs of 160 blocks on four nodes hit 8.17%. Shorter runs would change the stored format.
- **A node no longer sees depth**, since a lane's segment spans the whole run. Splitting segments where the depth changes
  lost hits (7.21%). No discount for depth at all changed nothing (7.46%).
- **No floor** gave 7.50%, and **the home that has been sent less** 7.55%.
- **The home with the most blocks that were never read** gave 7.86%. A home that wins gets more such
  blocks and wins again, which we expected to unbalance the links, so it was not built.
