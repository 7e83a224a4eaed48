# The large runs of release 0.12

## The question

This release changes how a node sizes its window (K965), where new blocks go beside an absent node (K967), and how a node is tried (K966). Each does well on one machine.
But [earlier changes of that kind](lost-designs.md#what-did-not-carry-over-to-vms) did so too, and made faults cost more on VMs, whose round trips vary and whose cores are withheld. One machine has neither.

So: on 48 VMs, are calm hits on time, and those after a lost rack or a power cut, at least those of 0.11 on the same cluster? If not, those changes go. Nobody expects 99% on time there, so 192 nodes are not planned.

## The runs

`benchmarks.fleet_runs quarter chats EVENT`: 240 replicas of 8 ranks on 15 VMs of 8 cores, 48 nodes on VMs of 2 cores capped at 200 Mbit/s, and one etcd. Links are 84% full.
The least round trip was 3 ms on the first cluster and 2 ms on the second. On the first, the median VM lost 7-9% of its busy time to other tenants, and the worst 41-67%. kvpact marks no packets, so none had priority.

The first cluster ran 0.12 as of f48521b2, with K967's fix and with the trials in both directions (K966), which were then left out. The second ran 7b492e60, without those trials. Rows are in the order of the runs.

| Cluster | Event | Release | Stored | Hit on time: whole run, before the fault, during it | Reloads on time | Match p50, ms | Refused without cause |
|---|---|---|---|---|---|---|---|
| 1 | Calm, the first run | 0.11 | 77.5% | 46.7% | 41.5% | 103 | 2,721 |
| 1 | Calm | 0.12 | 100% | 97.6% | 81.7% | 41 | 0 |
| 1 | Lost rack | 0.12 | 99.9% | 82.2%, 97.3%, 75.5% | 66.1% | 65 | 0 |
| 1 | Lost rack | 0.11 | 99.9% | 83.0%, 96.9%, 76.9% | 66.3% | 68 | 0 |
| 1 | Power cut | 0.11 | 94.5% | 68.9%, 94.1%, 34.7% | 55.8% | 81 | 14 |
| 1 | Power cut | 0.12 | 93.3% | 56.3%, 93.6%, 24.9% | 44.3% | 102 | 109 |
| 1 | Calm | 0.12 | 100% | 96.9% | 78.4% | 51 | 0 |
| 1 | Calm | 0.11 | 100% | 92.9% | 74.3% | 59 | 0 |
| 2 | Power cut, the first run | 0.12 | 58.0% | 18.2%, 15.5%, 15.4% | 15.7% | 195 | 1,070 |
| 2 | Power cut | 0.12 without K967's fix | 85.1% | 50.9%, 84.8%, 18.2% | 41.1% | 114 | 108 |
| 2 | Power cut | 0.11 | 87.4% | 63.5%, 81.7%, 29.3% | 50.5% | 100 | 10 |
| 2 | Power cut | 0.11 | 95.1% | 44.8%, 74.4%, 18.1% | 34.9% | 117 | 26 |
| 2 | Power cut | 0.12 without K967's fix | 92.7% | 63.6%, 92.3%, 33.4% | 50.3% | 94 | 76 |
| 2 | Power cut | 0.12 | 92.6% | 51.9%, 84.1%, 20.3% | 41.5% | 110 | 77 |

The second cluster was borrowed because one power cut on the first had favoured 0.11. The two took 124 core-hours.

## What they show

- **No answer was wrong.** Promises 1, 2 and 5 held in every run. No run had expiries or erasures.
- **Each cluster's first run was far the worst,** whichever release it had, and before any fault. Our first guess, that K965's fix had doubled the calm hits, was wrong. The cause was [K1210](bugs/K1210-log-entries-are-echoed.md), which a warm cache folder hides.
- **Hits on time are level with 0.11,** within what its own runs differ by. So the changes stay. During a power cut, 0.12's mean is lower: 24% in four runs against 27% in three.
- **After a power cut, 0.12 sheds offloads for about 3 s longer.** In each of those four runs, 76 to 109 were refused as `overloaded` 20 s and more after the nodes were back, against 10 to 26 with 0.11. K967's fix is not the cause. It was not traced, and K965's is the next to suspect.
- **The aim of 99% is missed,** and short reloads are almost all late: 7-19% were on time in calm. So 192 nodes were not tried.
- Promise 4 broke 2 to 70 times in every run of both releases, by calls of over 100 ms. Promise 3 broke thousands of times after each fault, by completions that took over 2 s. In one run of 0.11, four processes ended by themselves.
