# The plan for the large runs

This was written before the runs, and [fleet-0.10.md](fleet-0.10.md) has their results. [fleet.md](fleet.md) has the earlier ones, and [shrunk-histories.md](shrunk-histories.md)
says how their histories are now collected. The machines' sizes are estimates, from the rehearsals below.

## The questions

| | Question | Why one machine cannot answer | Smallest cluster: machines x cores |
|---|---|---|---|
| 0 | Does the whole path work on these machines: start, staged drives, capped and lossy links, collection? | Namespaces share one clock, one disk and one installation | 1 x 1 for etcd, 6 x 2 for nodes, 2 x 4 for ranks: 21 cores |
| 0a | In question 0, a backlog of offloads made questions wait up to 100 ms. Which rule for the window ends that, and leaves the links full? | It comes from uneven round trips of 2 to 8 ms, which namespaces lack. Sixty replicas already fill our cores. With under 24 nodes in 6 racks, a group has fewer than four nodes | 1 x 1, 24 x 2, 8 x 8: 113 cores |
| 1 | In the brief's fleet, are 99% of reloads on time, short ones too? It was 80-85% | 48 nodes took 22 cores at release 0.3, before 1,920 ranks and the network. A short reload has 61 ms, so any queue for a core decides the answer | 3 x 2, 48 x 4, 30 x 8: 438 cores |
| 2 | At four times that, is 99.5% stored, with 99% on time and no violation, for chats and for agents? From disk too? Beside a flood? | 7,680 ranks may take 570 GB, and all processes about 170 cores. A smaller model lacks what is in doubt: 960 executors that share each node's link | 3 x 2, 192 x 2, 60 x 8: 870 cores |
| 3 | What do a lost rack, a lossy rack, a power cut to a third and a switch with full disks cost at that peak? | Our 4 cores fill the links of a 12-node store to 17%, so repairs never compete with the load. And 64 nodes that return at once have only been modelled | The same cluster |
| 4 | Among 1,000 nodes, is no healthy one taken for sick? It happened 9,066 times | A nearly idle node takes 0.028 cores, its sampling included. So 1,000 need 28 before any load, and starved nodes would spoil the answer | 3 x 2, 25 x 8, 20 x 8: 366 cores |

In 1 to 3 each node has a machine of its own, because a cap on a machine would let its nodes borrow each other's links.

## The commands

Run this on every machine, 90 s before `START`. Use one `START` and one secret for all.

```sh
export KVPACT_SECRET=...
python -m benchmarks.fleet_runs $RUN --keep kept/ --out out/ \
    --etcd-machines 'etcd[0-2]' --store-machines "$STORE" --rank-machines "$RANKS" \
    --machine "$(hostname)" --start-at "$START"
```

| Question | `RUN`, in this order | `STORE`, `RANKS` | Cap on a store machine, Mbit/s |
|---|---|---|---|
| 0 | `small chats power-cut`, `small chats lossy-rack`, with one etcd machine | `store[0-5]`, `gpu[0-1]` | 400, for its two nodes |
| 1 | `brief chats bare` with `--seed 0`, `1` and `2`; `brief chats calm` | `store[0-47]`, `gpu[0-29]` | 800 |
| 2 | `target chats calm`, `target chats from-disk`, `target chats flood` | `store[0-191]`, `gpu[0-59]` | 200 |
| 3 | `target chats lost-rack`, `target chats power-cut`, `target chats switch`, `target chats lossy-rack` | The same | 200 |
| 2, 3 | `target agents calm`, `target agents from-disk`, `target agents lost-rack` | The same | 400 |
| 4 | `thousand chats calm`, `thousand chats lost-rack` | `store[0-24]`, `gpu[0-19]` | None |

A run has 65 s of load, and `switch` 95 s. `--show` prints its options for `kvpact bench`. All but `bare` have racks, disks and
5,000 tenants, of which 5% ask for two copies. That comes to about 3.5% of the blocks. Add `--flood 1` to have the flood during a fault too.
For `lossy-rack`, drop half the packets of rack 1's machines, which are `store[16-31]` of 192, from 30 s to 50 s after `START`.

After **each** run, copy every `out/` into a folder of its own under `collected/`, and run:

```sh
python -m benchmarks.fleet collected/    # for lossy-rack: --faults '30 degrade rack:1 loss=0.5 for=20', with the real times
```

Its first line names any machine whose history is missing. **Empty no `out/`, and give up no machine, until that says `none`.**
The rest takes about two minutes, and can go on during the next run.

| For | Read |
|---|---|
| The share stored, hit on time, and reloads on time by length | `the whole run, less any flood`, and the same under each incident |
| Healthy nodes taken for sick | `health`, or `false_alarms` in the JSON |
| Violations | The seven promises |

## What these runs cannot show

- Real drives and links. Bytes and links are divided by 1,024, or by 256 in question 1, so a drive has almost nothing to do and the
  cost of each byte hardly shows. A power cut is staged, on drives in memory: the machine and its kernel stay up.
- A disk of 20 times the memory, full. That takes ten minutes to fill. In `switch` the disk is twice the memory.
- Which reload came from disk: the history does not say. `from-disk` has an eighth of the memory, so that most must.
- Two copies in a full store. That rule holds only until a node evicts, so `lost-rack` has memory for the whole run.
- Some of promise 7. A stall of any one machine excuses all work meanwhile, and so does a node's fault while the map changes.
  `store_full` is always excused, since a fleet has more than one node's worth in flight. `false_alarms` has none of these excuses.
- Short reloads, in a fault. A match that fails counts as a late reload even if its tenant's prompt was never stored.

## Rehearsals

```sh
python -m benchmarks.fleet_rehearsal small chats lost-rack /tmp/rehearsal
```

That runs the same commands in 16 network namespaces: 12 replicas of 8 ranks, and 12 nodes in 6 racks. Each row is one run at 9e3d262,
on 4 cores that at times lost a quarter of their time to other VMs. *Half* is `--replicas 6 --rate 2190 --ranks 2 --slice-bytes 8KiB`.

| Run | Cores busy | Stored | Hit on time | On time: up to 8 blocks; 65-512; longer | Worst 10 s, of calm hits | Violations |
|---|---|---|---|---|---|---|
| `calm` | 64-73% | 100% | 99.2% | 88% of 17; 100%; 100% | | 0 |
| `lost-rack` | 62-76% | 99.9% | 97.2% | 60% of 25; 98%; 100% | 91% | 0 |
| `switch` | 82-93% | 99.8% | 94.5% | 53% of 19; 100%; 98% | 67%, cold | 0 |
| `lossy-rack` | 80-96% | 97.2% | 76.6% | 2% of 44; 76%; 79% | 50% | 0 |
| That, half | 37-85% | 99.4% | 93.4% | 12% of 25; 96%; 93% | 73% | 0 |
| `power-cut` | 84-99% | 96.9% | 79.2% | 8% of 37; 70%; 97% | 75% | 61 late completions |
| That, half | 46-75% | 98.9% | 98.3% | 33% of 18; 99%; 100% | 90% | 0 |
| Agents, `from-disk`, 2 ranks, 24 MiB a node | | 100% | 94.3% | None; 96%; 100% | | 0 |

No healthy node was taken for sick, in these or among 60 nodes. The whole histories gave the same figures and broke the same rules each time.
The agents' ideal was 99.1%. Their disks had no room to spare, since we had forgotten that all sessions begin by storing their prefix. They are now larger.
We first tried 30 replicas on 6 nodes, while other work had the same cores. That stored 47%, with 185 late completions.

### What they found

**A flood gets other tenants' offloads shed (K525).** To fill the links, we added this to *half*: `--store-nodes 6 --store-hosts 6 --node-mbit 50
--recompute-rate 1.5MB`. So a transfer takes four times as long as in a fleet. The others alone used 69% of the links. Cores were at most 60% busy.

| Flood | The others' offloads shed, of 366 | Their blocks stored | Their hit ratio | The flood's blocks stored |
|---|---|---|---|---|
| None | 0 | 99.5% | 83% | |
| `--flood 1` | 62 | 78.8% | 72% | 34,048 |
| `--flood 3` | 67 | 75.9% | 65% | 34,048 |

Those offloads were shed about 20 ms after their call. [tenant-fairness.md](tenant-fairness.md) has the cause and the fix. We did not repeat this on links of the model's own rate.

**An offload failed behind a healthy rival (K526),** once, in the first of those rows. That breaks promise 7. Both asked for two copies, and the rival took 5.4 s.
A wait for a rival was not prolonged while its second copy was on a busy link. [It is now](waiting-for-a-second.md).

**With racks, evicting one node moves over twice its share (K527).** In a model of the maps for 192 nodes in 12 racks, it moved 2.3 times its own ranges,
and its return 2.2 times. A rack that was evicted node by node moved 1.9 times its own, and a third of the nodes at once 1.0.
In the lossy rack, the node that was never evicted took in 137 MiB of copies, twice what it had held.
