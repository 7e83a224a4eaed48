# Admission under overload

Nodes shed what their links cannot carry. This page is about what no node can see: too few cores. The
first part is today's design. The others are about its predecessors, the last about release 0.2.

## Measuring the want of cores

All figures in this part are single runs of `python -m benchmarks.links cores` or of its steps, on 4 cores of
a machine whose other 28 were full. The same load's goodput moved by a quarter from minute to minute.
The cores carried about 1,500 blocks a second, which is 62 requests.

### Where the cores went

At 10x, 67447bf served 13% of that, with 7% of the usual hits. There were five causes.

1. **The generator.** A refused request cost each rank 570 us, against 123 in a tight loop, since it
   had a wake-up of its own and found cold caches. Refusals alone thus made operations wait as long as
   the leader aimed at, and it turned all away. A refusal wakes neither the executor nor a peer.
2. **The aim.** A wait alone cannot be aimed at where even a lone operation is slow. And the allowed rate
   wound down while the first backlog cleared, and took 12 s to come back.
3. **False jumps.** A scheduler that was late by one step looked like a fall in the load. For a moment
   everything was let in, and by some ranks only: 13% as many requests as were let in by all.
4. **Turns shrank to one slice.** Ranks answer a turn after 10-30 ms there, which a node took for a slow
   link. Each slice then cost a wake-up, offloads took 2-4 s, and nodes shed them.
5. **Prompts.** One counted as shared only from 16 requests in 256. A rarer one was let in or turned away
   whole, though it could be half of the share at 10x. Now four conversations make a prompt. This was
   reasoned, and is tested, but its gain was not measured apart.

| Each row adds to the one above | Goodput at 3x; 10x | Hits a second (310-360 at 0.8x) |
|---|---|---|
| 67447bf | 810; 200 | 148; 26 |
| A cheaper generator, which steps every 50 ms while it is refused | 980; 670-840 | 255; 148-159 |
| The new signal; 3.5 operations as the aim; the carried rate; prompts | 1,020-1,300; 520-550 | 197-228; 25-37 |
| Turns of at least 1 MiB (a trial) | 1,120-1,260; 670-920 | 210-307; 76-173 |
| In its place, turns that grow with the round trip while the node is short of cores | 1,420; 920 | 281; 171 |
| 2.5 operations, judged over 16; steps of 100 ms | 1,480-1,750; 990-1,130 | 344-380; 254-284 |
| A jump must be large and must last | 1,510; 1,230-1,370 | 302; 271-359 |
| No steep brake, no jam, and the nodes' ceiling of [links.md](links.md) (2d444da); three runs | 1,290-1,540; 760-1,560 | 271-307; 114-263 |

So at 10x about half of the gain is the generator's. No node was sick and no epoch broke in any run. The
third row ran while the machine was busiest. In the last, nodes again queue offloads for up to 2 s and shed
up to a fifth of them, which costs hits: the next turn comes before the last is stored.

Whole runs, with steps of 18 s and the 1,540 blocks a second that one ladder found:

| | Goodput at 3x; 10x | Hits, of those at 0.8x |
|---|---|---|
| 2d444da | 85%; 63% | 86%; 62% |
| 836ef0a | 102%; 76% | 84%; 71% |
| 2323982 with `experiments/overload/short-of-cores.patch` | 102%; 76% | 98%; 84% |

With that patch, a node that waits for cores does not take slow slices for a crowded link, and lengthens
reloads' turns too. Its first half alone made reloads take 2-3 s. It is untried on capped links, and its run
lost 82 blocks as `node_unhealthy`, though no node was marked sick.

### The ceiling

At 10x, with as much let in, the ranks' own processes use 0.5-0.6 of a core more than at the limit. About
0.2 of that is the 5,000 refused submits a second (27 us each in a tight loop), and the rest is the
generator. Idling takes 1.0 of the 4 cores. If the work shrank with what is left, goodput would be 80-83%, or
93% with a free generator. Deeper batches win some of that back.

Hits are 0.29 of goodput if every turn finds the last one stored. A chat pauses for 0.1 s and then 1 s on
average, so a request that takes 0.4 s loses about a fifth of them. The usual hits then need the whole
capacity, and not 90% of it.

### The signal

One slow node made operations wait, and any 0.3 s in which the leader wanted a core half of the time made that
an overload. A log of eight leaders showed that an operation takes 15-25 times as long as the leader waits for
a core in each turn of its loop, from 2 ms a turn to 18. So only 25 such waits count of an operation's, the
shortage must last half a second, and the queue must grow after its first moment. A loop that never rests
counts too, though it never waits. The price is a later start: a flood of 10x leaves a backlog of about 5 s.

### The jam, and why it went

The rule for a link that nodes share (below) made all the unwarranted refusals that the simulation found, mostly
for lines of rivals. We narrowed it to queues of overdue slices at most nodes, and it took several more rules to
keep a flood's limit on. `experiments/overload/jam.patch` has it. Then nodes learned to share such a link: in
14 runs of `python -m simulation.overload`, goodput was 99-100% and reload p99 178-237 ms, with the rule or without.

### Two old reports

Strided ids were refused 6% where 5% was asked. That is chance in a sample of 200: of 200,000, 4.93-5.03% are.

An executor once grew from 381 to 754 MB in the chat trace at `--split 10 --speed 40 --ranks 1`. It now
goes from 17 to 19 MB, with no violation.

## Starved cores, at first

`python -m benchmarks.links cores` puts 64 ranks, 6 nodes and the load generator on 4 cores. With the
first `Welcome` (980f7a0), hits fell to a quarter at 10x and nodes were taken for sick 46 times. A log of
the leader's reviews, and of each silence, showed three causes.

1. **The share swung.** It halved for each 0.1 s of wait, and rose 2.5 times at a review that found a
   core free. A replica there serves 6 requests a second, so a review sees one, and the wait is mostly
   chance. Blocks stored a second, in successive periods of 2 s, were 1,430, 190, 1,460, 1,510, 560. Few conversations were let
   in twice in a row.
2. **Timers cost as much as work.** Executors used 2.1 of the 4 cores for 35 requests a second. Each
   woke 40 times a second for its tick, and sent a report for requests that every rank had refused.
3. **Nodes really were silent.** A node gets no more of the cores than any of 130 other processes. We
   suspected that pings waited behind slices on a thread of low priority. But at most silences the rank
   had nothing left to send, and without that priority nodes were still sick 16 times.

| Rule | Goodput at 3x; 10x | Hits a second (397 at 0.8x) | Times sick |
|---|---|---|---|
| The first `Welcome`, four runs | 950-1,280; 740-780 | 80-117; 62-84 | 11-41 |
| Share = allowed rate / offered rate, aiming at a wait of 0.3 s | 990; 730 | 180; 75 | 30 |
| The same, aiming at 0.5 s | 980; 720 | 142; 41 | 122 |
| The same, aiming at 0.1 s (an earlier draft) | 830; 310 | 184; 79 | 24 |
| 0.3 s; followers wake only for input and heartbeats; a node has 2 s. Two runs | 1,210-1,290; 770-790 | 246-266; 105-111 | 0 |
| The same at 0.2 s, with a higher gain, and a queue counted from 4 operations | 1,250; 850 | 266; 100 | 0 |

Blocks a second, at 3 and 10 times 1,500. Each is one run unless it says otherwise, with seven others on
the other cores of the machine. We kept the last row, with a queue of 5: it lost 23 blocks to slow nodes,
where the row above lost 352 and 384. The fewer wake-ups and the 2 s were not measured apart.
Its goodput at 10x
was only 19-30%, against 63% in one whole run that aimed at 0.3 s, on another machine. The likely cause,
not isolated: the refused requests alone make operations wait nearly 0.2 s, as with the aim of 0.1 s above.

The 2 s were a longer limit, and have since been replaced: see [health](health.md#silence-while-cores-are-short).

What stands in the way of the targets:

- At 10x the ranks' own processes use a whole core, most of it to make and record requests that are refused.
- Full cores mean waits of 0.2 s, and twice that for a request. The chat pauses 1 s on average, so about a
  quarter of its turns come before the last one is stored. At 0.8x few do.
- Replicas choose their shares apart, and a conversation moves between them. It hits under the lowest.

Starting from the mean rate of the last 4 s failed: it turned away three quarters of a load of 0.8x that
had just begun. The second and third rows also acted on any jump in the offered rate. We dropped that on
paper, since it would take the start of any heavy load for a flood.

## A link that nodes share

No node sees such a link as full, and in `python -m simulation.overload` reloads waited 4-8 s at the 99th
percentile. So 16 open operations and a wait of 1 s count like starved cores. That gave 1.3-1.6 s, but one
slow node then cost the work of others. Now it counts only if no offload or reload has lately been quick:
3.3 s, at 102% goodput. The target, twice the wait at 0.8x, is missed by far.

## Turns where cores are the limit

A node grants three turns in 2.5 ms whatever its speed. On loopback at 2 MiB that cost a sixth of the
rate, and left cores idle between the hand-overs. Blocks a second on 16 cores, and reload p99 in ms:

| Turns | Two runs | A short request behind a long reload |
|---|---|---|
| d101ca9, with none | 1,164 (63), 1,057 (70) | |
| As on a full link | 947 (76), 949 (90) | 21 ms |
| Eight times as long, for reloads alone | 976 (62), 965 (57) | |
| For both | 1,190 (89), 1,237 (84) | 84 ms |
| For offloads alone, on another machine | 1,036 (124), 928 (207), against 874 (104), 940 (83) | 21 ms |

Long turns would delay questions on a full link. The sign that tells the two cases apart is the kernel's
count of waiting for a core: 1.0-2.3 of a node's threads waited on loopback. So offloads' turns grow
while more than half a thread waits, and reloads' turns only while there are offloads too. On the small
rig that changes nothing: match 10 / 24 ms and reload 87 / 318, against 10 / 24 and 85 / 314.

Those runs came before the last changes to turns in [links.md](links.md). After them, eight times both
ways left reloads far outside their budget of 95 ms. Three runs each, in turn:

| Offloads' window; reloads' | Blocks a second | Reload p99, ms |
|---|---|---|
| d101ca9 | 1,039, 912, 1,071 | 68, 76, 65 |
| As on a full link | 879, 855, 911 | 93, 116, 87 |
| 8 times; 8 times | 894, 864, 1,111 | 168, 180, 144 |
| The same, with three turns a window | 944, 899, 976 | 158, 183, 124 |
| 3 times; 16 times, with three turns a window | 927, 895, 1,023 | 64, 97, 63 |
| 4 times; 32 times, never drained and seldom lapsing | 824, 946, 855 | 87, 83, 77 |
| 2 times; 32 times, likewise | 814, 871, 824 | 59, 50, 59 |

A second run gave 1,077, 945 and 945 with 3 and 16 times, at 56-64 ms; d101ca9 had 1,112, 928 and 1,083.
At 2f90747, 8 times gave 968 (960-1,090), against d101ca9's 1,127 and 18f3856's 839 (687-936).

## Release 0.2

### The problem

Queues were bounded by slots and each rank refused on its own. At ten times the capacity of three
30 MB/s links, 8 ranks got a fifth of what 1 rank got, since each moved slices that a peer had doomed.
Admitted reloads waited for seconds.

### The design

The leader admits or sheds each operation, and says so to the others. We considered a window that
always applies, and dropped it on paper: it adds a hop to every operation, and puts a short reload
behind a long one on a store that is keeping up. So there are two modes. The gate is open until
overload is seen, and then nothing queues: an operation is let in or shed as it arrives.

Figures are single runs on a machine with other work, unless simulated. "Link" is `kvpact drill
full-link` with 8 replicas of 8 ranks; "simulated" is `python -m simulation.overload`, 4 replicas.

### Seeing overload

| Rule | Result |
|---|---|
| Waiting for 0.25 s, and then a pool's worth of arrivals or 1.5 s of backlog (6b0bcd1) | Goodput held, but overload began after 2 s and left a backlog: reload p99 1,750 ms against 141 (simulated, 3x) |
| A queue that grows by 4 operations in 0.25 s and needs over 0.5 s to clear; trim it at once | 130 ms with 1 rank, but 1,077 with 8 and 2,993 with 16 |
| An operation counts once it has shown any progress | 652 and 2,839. Our guess, that a full link makes nodes look paused, was only part of it |
| **Matches in flight count as backlog** (b8fb599) | 160-216 ms against 139-213, goodput 99% |

The last was the real cause. On a full link a walk's answer queues behind slices, so requests piled up
in their matches. The leader saw a lull, opened the gate, and got all of them at once.

### How much to have in flight

With 8 replicas on one link, one reload and one offload each is 16 operations of 33 ms, so a reload
takes about four times what it does at 0.8 of capacity. Getting under that means leaving gaps.

| In flight, for each replica | Link: goodput at 3x, 10x | Reload p99, ms (limit: twice calm) | Three capped nodes, 2 replicas, of 480 blocks/s |
|---|---|---|---|
| Two of each kind | 96%, 93% | 646, 860 (353) | 524, 535 |
| **One of each kind under contention** | 100%, 94% | 688, 617 (330) | Not run |
| Both kinds rest after a slow operation (`experiments/overload/both-kinds-rest.patch`, on b8fb599) | 81%, 71% | 346, 378 (350) | 448, 456 |
| Only offloads rest (`offloads-rest.patch`, on b8fb599) | 98%, 101% | 460, 456 (267) | 379, 408 |

A replica cannot tell other replicas' traffic from a link that has become slower, so a rest that is
right for one wastes the other. We kept goodput, which users cannot get back, and miss the p99 target
where many replicas share one link. Meeting both would take a signal from the link or the nodes.

### Starved cores

With the cores full, goodput fell to 55% of capacity at 3x and 23% at 10x. Every request still paid for
a match, which is a whole agreement round, before it was shed. So the leader also publishes a share, and
each scheduler refuses new requests whose id hashes below it. All ranks refuse the same ones, for the
cost of one record. The share follows the load until 1.25 times what is done gets through. It applies
only while the leader waits for a core: on a full link matches are cheap, and shedding them at random
would give up the reloads' priority.

With so little let through, a limit of two operations idled the store a tenth of the time in
`tests/client/test_admission.py`. It is four while the share applies.

The share at first stayed on for as long as the overload lasted. One moment's wait for a core then cut
offloads behind capped links to 47 blocks a second, and goodput to 376 of 480. It now recovers whenever
the leader has a core: 279 and 515. That second look also tried rests with jitter, in case replicas had
been resting in step: goodput was 71% and 76%, so that was not why resting loses.

On a bursty trace (the chat trace at 22 times its speed, 8 replicas of 256 KiB slices on one 8 Gbit/s
link) the link carried 0.91 of 1 GB/s, and offloads that were admitted waited 4 s at the 99th percentile.

### Every drill at 0d36349

One run each on an idle 32-core machine. Bold misses its limit.

`kvpact drill full-link|starved-cores|slow-node --ranks 1|8|16`. 4 replicas, 4 nodes, 16-block chains, 30% reloads. The link and slow-node drills had 12 cores, the starved one the other 20, at the same time. Cells are 3x / 10x. No run broke a promise.

| Full link: 2 Gbit/s tbf, 512 KiB blocks, 477 a second | 1 rank | 8 ranks | 16 ranks |
|---|---|---|---|
| Goodput, of capacity (90%) | 99 / 99% | 101 / 99% | 93 / 92% |
| Prefix hits a second (no lower than 112-113 at 0.8x) | 242 / 219 | 226 / 231 | 219 / 265 |
| Admitted reloads, p99 ms (limit: twice that at 0.8x) | **514 / 546** (363) | **738 / 630** (345) | **673 / 1,484** (586) |
| The rest turned away, p99 ms | 2 / 3 | 62 / 69 | 65 / 161 |
| Least replica, of the mean (80%) | 95 / 93% | 97 / 89% | 94 / 92% |
| Normal again, s (2) | 0.2 / 0.2 | 0.1 / 0.6 | 0.0 / 0.9 |
| Nodes seen sick; blocks lost as node_unhealthy; epochs broken (0) | 0; 0; 0 | 0; **800**; 0 | **1; 1,328**; 0 |

| Starved: nodes and executors on 2 cores, 1 MiB blocks | 1 rank | 8 ranks | 16 ranks |
|---|---|---|---|
| Capacity (best goodput on a ladder of rates), blocks a second | 3,608 | 1,520 | 888 |
| Goodput, of capacity (90%) | 110 / 101% | **79 / 68%** | **73 / 69%** |
| Prefix hits a second (at 0.8x) | 1,353 / 1,301 (865) | 411 / 375 (367) | 261 / 263 (209) |
| Admitted reloads, p99 ms (limit) | 47 / 52 (52) | **258 / 469** (235) | 891 / 963 (1,405) |
| The rest turned away, p99 ms | 4 / 2 | 32 / 26 | 119 / 603 |
| Least replica, of the mean (80%) | 99 / 94% | 93 / 97% | 87 / 84% |
| Normal again, s (2) | **2.1** / 0.9 | 0.7 / 1.0 | **4.8** / 1.1 |
| Nodes seen sick; blocks lost; epochs broken (0) | 0; 0; 0 | 0; 0; 0 | **1; 176; 1** |

Offloads kept 36-73% of capacity. 99-100% of turned-away work had a retry_after_s (just under the drill's 99% for starved 16 ranks at 10x).

| One node of 8 at 5 MB/s, against the same run with it stopped | 1 rank | 8 ranks | 16 ranks |
|---|---|---|---|
| Goodput a second (stopped: 708; the drill allows 5% less) | 697 | 694 | 701 |
| Prefix hits a second (stopped) | 197 (202) | 210 (211) | 209 (210) |
| Matches and reloads, p99 ms (stopped) | **555** (59) | **729** (185) | **605** (404) |

## Six more runs on starved cores

At dc3c975, three side by side on an idle machine, twice. The cores carried 2,310-2,330 blocks a second.
Goodput was 43-58% of that at 3 times the load, and 13-25% at 10 times, with no node sick and no epoch
broken. Whether the shorter aim of 311b30a is the cause has not been tried.
