# Disks below a node's memory

## The problem

On the public trace the store hit 9.8% of blocks, where 36.6% could hit: memory forgets in 31 s, and chats return after two minutes.
Drives hold twenty times as much, but endure only about a tenth of what a node takes in. [disk-format.md](disk-format.md) has one
drive's format. This page is about joining drives to a node.

*The model* is `benchmarks/disk/model.py`: the real walk, index and tier on four nodes of 400 blocks, with drives that take no time and
hold 20 times as much. It is deterministic, and each figure is one seed.

## Which blocks get the budget

A block is offered when it is stored or used. Its merit is its number of sightings, and each further sighting halves the savings that
must be spare. So there is no controller and no state: the savings settle at the merit that the drive can just afford.

Hits in the model, with a budget of 10%:

| | Trace | Agents | Agents and scans | Long pauses | Documents |
|---|---|---|---|---|---|
| No disk | 9.6% | 28.1% | 26.2% | 23.3% | 17.5% |
| Runs chosen by lot | 13.9% | 50.1% | 46.9% | 29.8% | 25.0% |
| By merit | 17.8% | 51.1% | 50.1% | 31.2% | 33.1% |

Each part by itself, on the trace:

| Change | Budget | Hits | Kept |
|---|---|---|---|
| Memory does not drop first what a disk has | 10% | 17.8% to 16.1% | No |
| No discount for blocks that came back promptly, which the rows above had | 10% | 17.8% to 17.9% | Yes. A simulation with a threshold set by hindsight had favoured the discount by 0.5 points |
| No lot among equal merits | 10%, 25% | 17.8% to 18.1%, and 22.0% to 22.1% | No. At 50% it loses 0.5 points, and on running nodes at 25% it loses 0.2 |
| New blocks of a chain that has come back get half a sighting more | 25% | 22.0% to 21.8% | No |
| Blocks on a disk leave memory after 3% of it has passed, not 10% | 25% | No change | No |

A wrong guess cost time here. The model first gave 15.3%, which looked like a fault of the policy. Its drives committed once in each second
of the trace, and with blocks of 512 bytes those 8 KiB took most of the budget.

## Keeping what is in use

A ring overwrites a chain's head although it is read all the time. The first design wrote a used block again if it was in the ring's older
half. That needs no read, but leaves a dead copy. The chosen one marks the block, and copies it forward just before it would go.

Hits over those of one LRU as large as memory and disks, with no budget, from `experiments/disk/rings.py`. In brackets are the writes
for each new block.

| | Trace | Agents | Long pauses | Agents and scans | Documents |
|---|---|---|---|---|---|
| Plain ring | 0.882 (1.0) | 0.940 (1.0) | 0.917 (1.0) | 0.911 (1.0) | 0.888 (1.0) |
| Write again at every use | 0.913 (1.4) | 0.833 (3.8) | 0.812 (1.9) | 0.849 (3.1) | 0.857 (1.5) |
| Write again in the older half | 0.952 (1.1) | 0.965 (1.7) | 0.937 (1.3) | 0.961 (1.5) | 0.936 (1.2) |
| Copy forward after any use | 0.979 (1.2) | 0.983 (2.3) | 0.959 (1.6) | 0.993 (1.9) | 0.993 (1.3) |
| **The same, but not for a use in the newest quarter** | 0.974 (1.2) | 0.985 (1.9) | 0.960 (1.4) | 0.987 (1.6) | 0.979 (1.2) |
| That, as built, in the model | 0.973 | 0.984 | 0.964 | 0.988 | 0.983 |

With disks of only five times memory the chosen row is 0.88 to 0.93. Every block is on a disk, so memory adds no capacity, and the LRU
is a fifth larger. That is the price of outlasting a reboot.

## Serving a reload

Reads go through memory, so ranks, turns and handovers need to know nothing of drives. Three ways were weighed, and the last built:

- **Read all of a request, and then answer.** A reload larger than memory would never end.
- **Read at each turn.** A hung drive would hold turns that other reloads need.
- **Line up only the leading blocks that are in memory.** Nothing pins them. If their turn finds them gone, they are read again and
  sent without one, so there is always progress.

A block that is read back does not move the eviction clock and gets no entry in the ledger. Otherwise reads would end a new block's
promised tenth of the capacity.

A read that failed first made the node forget its blocks, so that offloads could store them again. But a drive that was away for a
moment then lost them for good. Now the node reads both ends of the drive after an error, and forgets blocks only if that works.

**Small reads.** Agents reloaded chains of 1,000 blocks of 16 KiB through four nodes of 8 MiB. All hit, but late. A profile showed no hot spot:
of the time with the GIL, 13% began reads and made room, 13% ran in the drive's threads, 10% listed what came, 9% offered it to the writer, and
14% served requests. Much of that is paid for each read. One run each, on four busy cores:

| Read ahead | A read | On time | Median reload | CPU, s/GB |
|---|---|---|---|---|
| 512 KiB | 128 KiB | 4% | 71 ms | 10.3 |
| 512 KiB | 256 KiB | 49% | 50 ms | 7.3 |
| 2 MiB, as built | 1 MiB | 84% | 37 ms | 5.9 |
| All in memory | | 99.8% | 22 ms | 2.5 |

Memory must spare such blocks for longer than it reads ahead. With 2 MiB ahead and only a tenth spared, one run had 87% on time, and a longer one 20%.

## Handovers

A giver first forgot a block once the taker had it in memory. A power cut there within a second lost a block that had been on a disk.
Refusing the block until it is committed would send it twice. So the taker says that it is saving it, and the giver asks again about
once a second. The question names the writes, so neither node keeps any state that a restart could lose.

## Revocations

After a reboot a drive may be all that is left of a node, and it cannot tell that it has missed an entry. So either every drive has an
entry before it is confirmed, or a start needs more than one copy. The second would lose the blocks of every node in a fresh container.
The price of the first is that a sick drive holds up `kvpact retire` in a fixed list. A drive that the process could never open is
excused, like an old backup, or no restart could end that.

## On running nodes

From `python -m benchmarks.targets` and `benchmarks/disk/speed.py`, on a quiet 32-core EPYC. Three or four trace rows ran at once, on 8 to 11 cores each
and on one disk. Where two runs are given, the second had reads of twice the size, and more cores.

| | Target | Hits | On time |
|---|---|---|---|
| The trace, with a budget of 10% | 17% | 17.4% | 17.4% |
| 25% | 21% | 20.9%, 20.9% | 20.3%, 20.7% |
| No budget | 29% | 31.7% | 30.7% |
| 50 times the memory, bfloat16 | 34% | 34.7%, 34.7% | 33.3%, 34.5% |
| Long pauses, over one LRU | 95% | 98% | 98% |
| A shared prompt | 95% | 99% | 97% |
| Agents, on nodes of 50 MiB. For 8 MiB, see above | 95% | 99.9% | 99.9% |
| Two of six nodes lose power | 95% | 100% | |

**The 25% row is missed.** The model gives 22.0%, but its ideal LRU is 1.2 points above the bench's too, so most of that gap is not the tier's. Its cause was not
found. The drives spent 24.5%, and none of the variants above gained at this budget.

| | kvpact | fio |
|---|---|---|
| Reloads of 8 slices of 2 MiB | 3.00 GB/s | 3.16 |
| Of one slice of 2 MiB | 2.63 | 2.86 |
| Of 32 KiB | 0.96 | 1.43 |

A node with 12 TB of 16 MB blocks on eight sparse files listened after 0.9 s, and had indexed all after 3.4 s.

## Beside Mooncake

Mooncake 0.3.13.post1 over TCP (`benchmarks/disk/mooncake.py`), and kvpact (`benchmarks/disk/speed.py moves`), in turn on four cores of a busy
machine. Each has 512 MiB of memory and 4 GiB of random blocks, reloaded in three streams of 32 MiB calls. The figures are GB/s, from three
runs at 2 MiB and one at 32 KiB.

| | Write, 2 MiB | Reload, 2 MiB | Write, 32 KiB | Reload, 32 KiB | Blocks found |
|---|---|---|---|---|---|
| kvpact | 1.62-2.01 | 1.82-2.55 | 0.78 | 0.92 | All |
| Mooncake | 0.31-0.45 | 0.78-0.99 | 0.22 | 0.41 | 84-92% |
| Mooncake with io_uring | 0.30-0.32 | 0.71-0.79 | 0.22 | 0.52 | 82-91% |
| fio, 8 threads, random reads | | 1.47-3.39 | | 1.27 | |

The last column and the writes are not like for like. kvpact's writer waits for the node's count of blocks on disk, and Mooncake's only
repeats puts that fail. Why some of its blocks were missing was not looked into. It writes at a heartbeat, here 1 s, so this small memory bounds its rate.

## What is not done

- A burst can outrun the drive of a very small node. With 8 MiB of memory at 341 MB/s, 7% of blocks left memory unwritten; with 16 MiB
  at 403 MB/s, none. Each new region takes three syncs, which could be one.
- Entries are searched and checked one by one in Python: 37 microseconds a block to read one back. Entries for whole rows would cut that.
- No real NVMe drive was tried. The host may cache this machine's disk.
