# The large runs of release 0.10

[The plan](fleet-plan.md) has the questions and the commands, and [the manual](../docs/scale.md) the machines. Each row is one run, and covers all of it after the warm-up.
Waits are p50 / p99 in ms. *By length* is the percentage on time of reloads of up to 8 blocks, of 65 to 512, and of more. Every machine's history was collected and checked.

No run broke promise 1, 2 or 5. None erased a tenant or used an expiry. The violations are: *late*, a completion over 2 s after a fault; *slow call*, a submit or poll of over 100 ms;
*sick*, a healthy node taken for sick; *shed*, work that failed without cause; *ended*, a process that did; *grew*, memory or descriptors; *recovery*, not storing again in 10 s.

## One machine

24 nodes in 6 racks, each in a namespace with 200 Mbit/s, with disks and 5,000 tenants, for 200 s:

```
25 pause node:2 for=3; 33 kill rank:1.3 for=2; 40 pause node:9 for=1; 43 pause node:9 for=1; 46 pause node:9 for=1; 60 kill rack:1 for=15;
95 degrade rack:2 loss=0.5 for=15; 130 reboot rack:3-4 for=5; 165 switch replica:* over=10; 185 retire replica:0
```

| Run | Commit | Stored | Hit | Hit on time | Match | Reload | On time | By length | False alarms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 replicas on 14 cores, which were 40% idle | 43c1227 | 98.99% | 93.9% | 92.9% | 8 / 604 | 56 / 1,019 | 90.3% | 56.5, 95.4, 96.9 | 0 | 0 |

Its links were only 11% used, and it was made after the runs on VMs. Two larger ones came before those, and overloaded their cores.
36 replicas with a flood, on 18 cores, stored 82% and had 13,254 late completions. 60 on 12 nodes, with no fault, stored 63%, and a third of their pieces changed rack. Neither gave a wrong answer.

## The brief's fleet

`brief chats bare`, with packets of up to 60,000 bytes. The other fleets had 9,000.

| Run | Commit | Stored | Hit | Hit on time | Match | Reload | On time | By length | False alarms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 40 rank machines, seed 0 | 026ce1f | 99.86% | 97.9% | 81.0% | 37 / 147 | 224 / 3,267 | 59.6% | 31.9, 76.0, 92.8 | 0 | 8 grew, 5 shed |
| 40 rank machines, seed 1 | 026ce1f | 100.00% | 99.6% | 92.6% | 28 / 96 | 142 / 1,496 | 74.8% | 47.4, 90.2, 97.0 | 0 | 1 slow call, 8 grew |
| 40 rank machines, seed 2 | 026ce1f | 100.00% | 99.7% | 92.7% | 28 / 96 | 144 / 1,478 | 75.6% | 50.8, 89.4, 98.1 | 0 | 0 |
| 60, `--rate 92000 --warmup 8 --seconds 24`, seed 0 | 026ce1f | 100.00% | 99.9% | 94.5% | 24 / 95 | 147 / 1,186 | 76.5% | 51.0, 91.4, 98.1 | 0 | 40 grew |
| 60, `--rate 92000 --warmup 8 --seconds 24`, seed 1 | 026ce1f | 100.00% | 99.2% | 83.3% | 32 / 166 | 249 / 1,632 | 60.1% | 33.0, 73.7, 97.7 | 0 | 3 grew |

**This is worse than release 0.3,** which had 80-85% on time with the options and machines of the last two rows, and 99% of its longer reloads (K605). We did not run 0.3 again on these VMs, so part of the gap may be theirs.
Matches take as long as they did, but the reload p99 is twice as long. One guess is that a machine's ranks now share their connections. Another is that a secret now authenticates the slices.
With a quarter of the bytes and links, 99% of the longer reloads were on time: see [paced-turns.md](paced-turns.md).
In the two cases that we read, *grew* was an executor with 35 to 38 more descriptors, against a limit of 32.

## Four times the fleet

| Run | Commit | Stored | Hit | Hit on time | Match | Reload | On time | By length | False alarms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| `chats calm`, before the [fixes](limits-at-scale.md) of K602 and K603 | baa9141 | 99.85% | 97.1% | 86.1% | 76 / 488 | 376 / 1,927 | 62.5% | 0.5, 83.1, 95.5 | 0 | 68 slow call, 5 sick |
| `chats power-cut`, likewise | baa9141 | 74.10% | 59.4% | 32.5% | 179 / 1,500 | 548 / 2,738 | 19.8% | 0.0, 30.0, 55.3 | 16 | 61,288 late, 13 slow call, 1 recovery, 16,963 sick |
| `chats calm --warmup 60` | 026ce1f | 99.70% | 97.2% | 89.2% | 72 / 564 | 316 / 1,814 | 63.5% | 1.6, 88.2, 95.2 | 4752 | 11 ended, 47 slow call, 1 shed, 1,744 sick |
| `agents calm` | 026ce1f | 99.62% | 94.7% | 87.8% | 136 / 901 | 732 / 5,550 | 86.3% | -, 69.0, 88.4 | 281 | 5 ended, 56 slow call, 990 shed, 308 sick |
| `chats lost-rack` | 026ce1f | 98.24% | 89.2% | 68.5% | 103 / 549 | 458 / 1,958 | 48.8% | 0.7, 64.9, 90.9 | 1224 | 53,883 late, 41 slow call |
| `chats power-cut` | 026ce1f | 86.17% | 75.1% | 58.1% | 141 / 1,641 | 470 / 2,381 | 42.0% | 0.1, 60.5, 79.4 | 0 | 49,404 late, 19 slow call, 287 shed, 1 sick |
| `chats switch` | 026ce1f | 98.49% | 90.2% | 85.1% | 71 / 401 | 347 / 1,425 | 67.5% | 1.0, 89.9, 97.7 | 20656 | 29 slow call, 233 shed, 20,920 sick |

- The fixes took an executor from 0.20 cores to 0.09. After the power cut, the mean executor avoided 40 nodes until the run ended, and with the fixes none from 45 s on.
- **We did not keep the logs, so three things are untraced (K606).** Healthy nodes were taken for sick: 2 in `calm`, 21 with agents and 28 in `switch`, where the first cluster's `calm` had none.
  Executors ended in two runs, and those that the checker named were on one VM. And `kvpact retire` was not confirmed after 19 s.
  The median VM lost 4% of its busy time to other tenants and the worst 29%, which may explain some of that.
- One more run of agents had the chats' cap by mistake. We did not collect all of it, and give no figure.

## A quarter of that

| Run | Commit | Stored | Hit | Hit on time | Match | Reload | On time | By length | False alarms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| `agents calm` | 3181aa3 | 100.00% | 99.5% | 98.2% | 59 / 240 | 464 / 2,932 | 98.3% | -, 94.6, 98.7 | 0 | 7 slow call, 3 shed |
| `chats from-disk` | 3181aa3 | 100.00% | 99.4% | 99.2% | 35 / 98 | 191 / 833 | 86.6% | 36.4, 100.0, 100.0 | 0 | 2 slow call |
| `chats power-cut` | 3181aa3 | 97.39% | 87.9% | 78.9% | 58 / 362 | 303 / 1,691 | 64.7% | 8.6, 82.5, 93.4 | 64 | 8,753 late, 5 slow call, 72 sick |
| `chats lossy-rack` | 3181aa3 | 98.86% | 93.8% | 83.1% | 65 / 1,088 | 316 / 1,704 | 65.5% | 10.7, 81.2, 94.5 | 0 | 12 slow call |
| `chats flood`. The first three figures leave the flood out | 3181aa3 | 84.91% | 89.2% | 86.7% | 49 / 159 | 303 / 1,401 | 74.9% | 3.4, 95.9, 100.0 | 0 | 1 slow call |

Each machine has the same load as in the whole fleet, yet a calm match takes half as long. We do not know why.
The flood cost the other tenants 15% of their offloaded blocks, long after its first seconds. So K525 is wider than the model of one link shows.

## 1,000 nodes

| Run | Commit | Stored | Hit | Hit on time | Match | Reload | On time | By length | False alarms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 25 store and 20 rank machines, whose cores were 74-97% busy | baa9141 | 89.82% | 78.3% | 49.0% | 347 / 2,770 | 734 / 3,366 | 31.2% | 0.1, 40.3, 65.2 | 159 | 25 slow call |
| 40 and 30, with the fix of K602 | 3181aa3 | 100.00% | 99.6% | 98.2% | 78 / 392 | 153 / 755 | 77.2% | 17.6, 97.8, 99.9 | 484 | 6 slow call |

In the second, 466 false alarms came 1 to 3 s into the load, and 18 at 7 s. Over 400 were of one VM's nodes. Only three lasted until the whole replica took the node for sick.
The checker excuses the warm-up. A lost rack among 1,000 nodes was not run.

## For the next time

- Leave 20 s between runs. Nodes that have yet to stop put their map into the next run's etcd.
- With 6 nodes in 6 racks, a group has one node. Trials of that size overstate every wait.
- Collect the warnings from every machine's log with its history.
