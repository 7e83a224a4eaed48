# Health: one view a replica, one prober, and a ramp

**Partly replaced.** The view, the prober and the ramp stand. All of "Busy is not dead" and "Bringing a slow node back" gave way to turns that nodes grant (`links.md`) and to one deadline (`deadline.md`). Slow nodes are now found by trials (`slow-nodes.md`).

## The problem

A block needs all of its ranks. Eight ranks that each shed 10% on their own complete 43% of blocks.
And retries keep a recovering node down: in `python -m simulation.flapping`, clients that retry three
times sent 4.0 to 4.5 times the usual load in each of 16 seeds. In 8 of them no replica stored
anything in the 10 s after the node had healed. In the other 8 201 to 225 replicas stored within
0.8 s, and the rest not within 10 s.

## The design

Rank 0 keeps one `Tracker` and sends its view to the others. A run is admitted by its place, so all
ranks admit the same runs. Nothing is retried. Two failures make a node sick. The rank that saw the
second one probes, because the fault may be on its path alone. Two good probes start a 3 s ramp.

Health stays out of the verdict log. A stale view costs some failed blocks and never a wrong answer,
and the view must keep working between epochs.

## Tuning

240 replicas, seven flaps a seed. The targets are 1.1 times the usual load and 5 s.

| First reconnect | Gap between probes | Seeds | Worst peak load | Slowest replica to store again |
|---|---|---|---|---|
| Within 0.2 s | 0.25 to 1 s | 16 | 1.14, and over 1.1 in 6 seeds | 4.5 s |
| Within 0.6 s | 0.25 to 1 s | 40 | 1.06 | 4.6 s |
| **Within 0.6 s** | **0.25 to 0.6 s** | 100 | 1.09 | 4.1 s |

The wrong guess was that long outages would be the danger. The excess came from the first failure,
when no node is sick yet and so no ramp applies. After a restart of 20 ms, 1,920 ranks reconnect and
ping on top of full traffic. That is 27% of a second's load, so the reconnects must be spread over
enough time for the blocks that fail meanwhile to pay for them. The price is that one broken link
costs a replica up to 0.6 s of that node.

The shorter probe gap trades some margin on load for margin on time, because it also paces the
reconnects that come before a node counts as sick.

## Busy is not dead

### The problem

With no fault at all, a full link, starved cores or a burst of cancellations marked healthy nodes
sick. The rule was "64 KiB in 0.5 s, or all of the node's links are reset". A flow that TCP has
backed off breaks it, and dialling again costs more than the work did. The same rule let a node at
5 MB/s count as healthy while reloads took 12 s, and it added a node's two links together, so
answered lookups hid an offload link that had stopped.

Figures below are single runs on a shared 32-core machine with a load of 15 to 60. They chose
between designs, and are no more exact than that.

### The design

One timeout had stood for four different things. `executor/watch.py` tells them apart.

| A node is | When | What happens |
|---|---|---|
| Busy | Bytes move, or a ping is answered | Nothing |
| Silent | Nothing at all comes for 0.5 to 1.5 s | Its links are reset. Two such failures make it sick |
| Stalled | It answers, but one lane has not moved for 1 to 1.5 s | That link alone is closed. No blame |
| Slow | A lane lags for 0.4 s at under a tenth of the other nodes' speed | Sick, after more reports in a row than there are ranks |

The timeout is eight times the longest recent delay that proved harmless: a late answer, a late
tick of our own, a lane that lags but moves. Timeouts themselves do not count.

### What failed on the way

| Version | Seen | Change |
|---|---|---|
| A lane's speed began with a guess of 40 MB/s (151b94a) | Of two nodes at 0.3 MB/s, the one with more work was "slow": the idle one still showed the guess | No guess counts as evidence (7f53f00) |
| Slow meant a tenth of the other nodes' median | 32 ranks on two cores: 4 nodes sick in 15 s. Starved of CPU, lanes ran at 0 to 10 MB/s at random | A rank that runs late judges nobody (761cc8d): 1 sick in the starved-cores drill. A node that lags counts as standing still (d48a63b): 0 |
| Every rank pinged after 0.1 s of silence, and again each 0.2 s | In the flapping simulation, 1.25 to 1.3 times the usual requests during a pause | Ping only when nothing else was sent for 0.15 s: 1.07 |
| A cancelled batch had 0.75 s before its link was closed | Full link, 8 ranks: 880 and 432 blocks lost. In the second run 38 of 43 closings were for shed offloads, and took admitted ones with them | Close only a link that carries nothing else, and count lag as a reason for patience (5c9df72): 144 |
| Bytes that the node's kernel had taken counted as progress | On a busy machine a match waited 2.0 s for a paused node. Our reading: a later put restarted a timeout that was already at its longest | Only the node's own word counts, and the timeout is at most 0.75 s while other nodes answer on time (7ce5fc6) |
| A node that had been quiet for 0.2 s was left to the timeout, and not judged slow | 16 ranks on a node at a tenth of its load: a sign of life every 0.5 s was too rare to be timed, and too frequent to time out. Operations waited over 4 s | A span in which a late sign of life came is timed |
| The sleep of a rank that had just become idle counted as running late | The same drill: the rank judged nobody for 2 s after each lull | Only a tick that was due can be late. With both changes, 6 of 6 seeds of that drill pass |

The wrong guess was that timeouts would be the main loss on a full link. Once the leader shed whole
operations, it was our own cancelling.

After these, `kvpact drill full-link` marked no node sick, with 8 ranks or 16. It still lost 16 and
48 blocks in 45 s. In the second run that was one rank hearing nothing from one node for 0.7 s.
Asking the other ranks before giving up might save those, but puts a round trip among ranks, over
the same full link, into every real failure. We did not build it.

With 1% of packets lost each way at 1,500 bytes (through a lossy TUN device, 60 s each at 4 KiB and at
2 MiB), no block failed and no node was marked sick. TCP repeats a lost first packet only after a
second, so a dial that has not opened by the time of the first ping gets a second beside it.

## Bringing a slow node back

A slow node answers pings, so probes cannot show that it has healed. We considered probes that carry
bytes. From 240 replicas, a probe large enough to measure anything is several times the usual load
of a store with small slices, and would keep a capped node slow for ever. So real work is the test:
the node is put on its ramp, where 0.1 s of lag is a relapse, and rests up to 4 s before the next.
Rest, probes and ramp add up to under 10 s.

In `kvpact drill slow-node`, one node of eight at 5 MB/s left 699 and 700 blocks a second, against
708 with it stopped. The p99 was 382 against 499 ms in one run, and 392 against 318 in another.

## Reloads come back first

A restarted node has its blocks, and reloads cannot exceed their usual rate, since nothing is
retried. So their share rises four times as fast as that of offloads, and is whole after 0.6 s.
`kvpact drill rolling-restart` kept 96.6% of prefix hits on 8 nodes. `kvpact drill flapping` peaked
at 1.05 times the usual load.

## Silence while cores are short

With 130 processes on four cores, healthy nodes were silent for over 0.8 s. A first cure gave a node 2 s
while its replica turned requests away. That was one more timeout, it began only once the leader had
noticed the flood, and the simulation never reached it.

We logged each silence in `python -m benchmarks.links cores`, on a busy machine. A node's turn took 10 ms of
CPU and up to 0.3 s on the clock, and an answer took two such turns. The rank that waited was itself without a
core for about half of that time. The longest of 2,244 silences over 0.2 s was 0.72 s.

| Rule | |
|---|---|
| Allow a multiple of the node's longest recent silence | It also covers a node that is starved alone. But a flood comes at once: in the log a silence was up to 3.6 times that rank's last. Not built |
| Leave out the time for which the kernel says that the rank waited | In the log, 0.72 s became 0.47 s. It needs a file read at each tick, misses a hypervisor's steal, and has no bound. Not built |
| Let the loop's whole clock run slow | Callers' deadlines and heartbeats would be late too. On paper |
| **Count one tick for each look, however late it comes** | No constant and no news from the leader. A tick counts on the loop's clock for at most 0.25 s, so a stopped node is always found |

With the last rule and three cores, silences of up to 1.07 s counted for at most 0.63 s, and no node was taken for sick (one
run). Followers tick a third as often while requests are turned away, so they then wait three times as long. The leader does not.

The scenario `starved` gives each process a fifth to a fortieth of a core. With the 2 s rule, 10 of 40 seeds took a node for
sick. With this one, 1 of 40 did: a new link's greeting did not count as a word from the node. Now 0 of 150 do at a fortieth.

Left as it is: a node that is starved on a machine of its own gets no more time. And an operation that stands still
for 1.3 s on starved cores ends as `node_unhealthy`, although no node is blamed for it.
