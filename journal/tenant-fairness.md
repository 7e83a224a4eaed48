# Keeping a flood from the other tenants

The target: with no quota set, a tenant that floods at three times all the others' rate leaves them 95% of their hits, and their tail.
`python -m benchmarks.tenants` has the traffic. Figures are the others' hits as a share of what they have alone.

## Memory

Equal shares cannot meet the target, since beside one other tenant the flood would get half. Evicting by worth fails too: a flood of repeats is worth more
than chats are. So a flood keeps only the room that costs the others 1% of their hits, as the learned worths estimate it.

One node's index (`--model`), 5,000 tenants, 3,000 blocks, 100 s, three seeds:

| | Unread | Repeats | Hot prefix |
|---|---|---|---|
| Without `tenant=` | 67-73% | 24-28% | 73-74% |
| All rules | 93.5-95.7% | 93.6-95.8% | 94.9-96.8% |
| The flood's blocks do not go first | | 27-33% | |
| Worths are learned from the flood too, and it moves the clock in full | | 84-86% | |
| It moves the clock in full, and not by an eighth | | 93.1-94.3% | |
| It moves the clock by a 64th | | 93.8-96.4% | |

A 64th gains nothing, and a tenant that has left would stay eight times longer.

What remains is promise 2. The flood's new blocks must stay for a tenth of a turnover, and are 84% of all writes, so they hold 8.4% of the node:

| Blocks | Hit ratio alone | Alone with 8.4% less memory | Beside the three floods |
|---|---|---|---|
| 6,000 | 0.57 | 98.4-98.9% | 97.9-98.6% |
| 3,000 | 0.46 | 93.9-95.9% | 93.5-96.8% |
| 1,500 | 0.26 | 90.4-92.0% | 87.6-92.5% |

To do better, a node would have to evict a flood's new blocks sooner, or refuse its offloads on an idle link. Each breaks a promise.

## Telling a flood

The first version owed a tenant less and less between 60% and 70% of the traffic. It did well in the model. On four real nodes beside one other tenant it left
only 91% (unread) and 90% (repeats): each node's estimate of 75% wandered below the threshold. With a state that begins at 70% and ends at 55% it leaves
95.5% and 96.1%.

A hot prefix beside one other tenant still leaves 87.5%. Its reads fall on few nodes, so we think that the others see only two tenants of about equal size.

The rule cannot tell a flood from a large customer. With no flood, all tenants together had this share of the hits that they have without `tenant=`:
87% for two tenants (67 : 33), 96% for three, 98% for twenty and 100% for 5,000. So a quota lifts the rule for its tenant.

## Drives

A ring gives every block the same stay, so a tenant's share of a drive is its share of the writes. A flood's offers are declined once it has 3%. Two nodes
with 1,000 blocks of memory and 6,000 on drives left the others 99.3%, 99.4% and 99.9%, and as many on time.

## Links

Two nodes on links of 300 Mbit/s, which the floods overload. The others' reloads, p50 / p99 in ms. Alone they take 24 / 66. Single runs of 12 s, on four
cores of a busy machine:

| Each with those above | Unread | Hot prefix |
|---|---|---|
| The flood's jobs are due last | 100 / 155, and 5% shed | 197 / 476 |
| The window gets no slack for its queue, and it no turn while another job wants one | 42 / 85, and 3% shed | 56 / 147 |
| Its overload sheds no other tenant's reload | 40 / 92 | 59 / 119 |
| It gets half of the window, which costs it 4% and 14% of its bytes | 38 / 80 | 46 / 107 |

We had guessed that the order of the queue would do. But an overloaded link widens its window, and every question waits behind that.

At 1,200 Mbit/s with slices four times as large, 34 / 104 alone became 47 / 104 (unread), 58 / 419 (repeats) and 48 / 123 (hot prefix). The budget is about 50 ms, so
only 34-51% as many hits were on time. Under repeats the flood's reloads waited 2 s, and by their rate they then filled the replicas' pools. Making its jobs due
twice as late did not help (45 / 85 and 56 / 938 in two runs).

## Links that the others nearly fill (K525)

Above, the others used little of the links. Where they filled 69% of links of 50 Mbit/s, a flood got a sixth of their offloads shed. There were three causes:

- A link had one state of overload, which the flood set. The others were spared only while a flood's job was queued and their own queue was under 0.2 s.
  Their ordinary bursts are longer, and were then shed by ticket. Now their demand has a gauge of its own, and they are spared until that shows an overload.
- When an overload began, the queue was thinned out by ticket, whatever the tenant.
- A flood's job was due 4 s late, and then went ahead of the others' new ones. Now it is shed then, unless it has begun.

We had suspected `Claim`, but that is judged with its tenant. Nor was the flood's 27% of the links a fault: the others leave 31%.

One modelled link (tests/tenants/test_flooded_links.py) with 100 other tenants, six seeds of 40 s. Their offloads shed, of 1,485, and p50 / p99 in seconds
of the rest. Alone: 0, and 0.13 / 1.67.

| | A flood at their rate | At three times that | The same, from 15 s on |
|---|---|---|---|
| Before | 197, 0.19 / 1.91 | 104, 0.11 / 1.32 | 88, 0.11 / 1.72 |
| Their own gauge, for thinning out too | 5, 0.64 / 3.92 | 0, 0.24 / 2.88 | 26, 0.17 / 2.03 |
| And a flood's old jobs are shed | 0, 0.18 / 1.93 | 0, 0.18 / 1.85 | 26, 0.17 / 2.03 |

What remains:

- Their p99 is 11% to 22% longer than alone.
- Those 26 came in the flood's first 5 s. An overload is known after a second, but a flood only after some tens of jobs, which on so slow a link is later.
- Beside only five tenants, a flood at their rate is owed about a sixth of the link. They had 32 of 1,408 shed, and 228 before.

Most of that start was our own doing. Until a flood was known, its jobs had queued ahead, and had counted as the others' demand. Both are now undone at that moment.
The same model, with 24 seeds:

| | The others' offloads shed, of 5,921 | The last of them | p99 of the rest |
|---|---|---|---|
| As above | 66 | In the fifth second | 2.49 s |
| Only its queued jobs go last | 26 | The third | 1.78 s |
| Only the others' gauge starts afresh | 31 | The fifth | 2.58 s |
| Both | 5 | The second | 1.85 s |
| **Both, but the gauge forgets only the flood's bytes** | 5 | The second | 1.85 s |

A fresh gauge also forgot that the others overloaded the link by themselves, and then shed one of their best tickets.

Before that change, one real run of the [rehearsal that found it](fleet-plan.md), with `--flood 1`, on a busy machine: the others had 98.5% of their blocks stored (78.8% before, 99.5% alone),
and a hit ratio of 82.5% (72% before, 83% alone), with no violation. Their reloads' p99 was 7.0 s, which we did not compare with a run alone.
