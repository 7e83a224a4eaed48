# What unused features cost

Each feature of 0.10 may cost the main job 3% while it is not used. Whole runs of one commit differ by 20%, so their hints of 4 to 9% settled nothing.
**The hints were right.** Together the features cost 5 to 15% with small slices. Four changes won part of that back. [The figures](figures-0.10.md) have what is left.

## Two ways to measure

`benchmarks/request_cost.py` runs two releases on one core, alternately, a tenth of a second each. A *turn* is a match, a reload and an offload by 8 ranks, on four full nodes.
These are CPU times of 2de118a over those of 0.9 (cb55796), in one 8 s run each on a busy machine:

| Turns | Schedulers | Executor's loop | Nodes' loops | All, with the threads that copy |
|---|---|---|---|---|
| Tiny: 2 blocks of 16 KiB | 1.15 | 1.11 | 1.20 | 1.15 |
| 4 KiB | 1.07 | 1.05 | 1.09 | 1.06 |
| With a shared prompt | 1.10 | 1.06 | 1.17 | 1.12 |
| In etcd | 1.07 | 1.02 | 1.09 | 1.07 |
| In etcd, with a prompt | 1.04 | 1.04 | 1.12 | 1.08 |
| 8 chats at once | 1.07 | 1.03 | 1.07 | 1.05 |
| 64 KiB | 1.10 | 1.09 | 1.14 | 1.09 |
| 2 MiB | 1.01 | 0.93 | 0.96 | 0.97 |

To see where, a trace function in C counted each function's bytecodes and calls in the same processes. The largest new items in a turn of 70,000 bytecodes were:

| Feature | Bytecodes, roughly | Where |
|---|---|---|
| Miss causes | 1,400 | Every completion on every rank, and every walk |
| A call's terms, which tenants, retention, expiry, copies and waits share | 1,200 | Every submit on every rank |
| Copies | 600, and 1,200 in etcd | Every turn of a node's loop |
| Retention and expiry | 700 | Likewise |
| Racks | 300 | Every walk |

So no one feature came to 3% of all bytecodes, though the first two were each 4 to 5% of a scheduler's. No feature was timed alone.

## What each change gained

Bytecodes and calls in a turn, for the part that the change is in. Slices have 256 bytes here, so that no count depends on the speed that a node measures for its link.
The counts of a loop still vary by 1 to 2% with how often it wakes.

| Change | Part | Fixed list | In etcd, with a prompt |
|---|---|---|---|
| 02488f0: idle jobs return early, and so does a walk that finds nothing | Nodes | 17,251 to 14,849; 710 to 576 | 33,290 to 28,995; 1,412 to 1,191 |
| 1f63eff: bells ring with no Python frame, and miss causes cost less | Schedulers | 26,907 to 25,953; 762 to 660 | 32,511 to 31,335; 922 to 799 |
| 68bf692: no lanes for candidates that were never homes, and no loop over a chain's hashes | Executor | 24,693 to 23,978; 813 to 793 | 43,921 to 39,988; 1,401 to 1,297 |
| 6256ce1: no loop over an offload's lines, and lesser calls | Nodes | 14,622 to 14,109; 565 to 532 | 29,509 to 28,885; 1,218 to 1,150 |
| | Schedulers | 25,953 to 25,763; 660 to 636 | 31,335 to 31,087; 799 to 767 |
| **0.9 to 47d18c8** | Schedulers | 24,494 to 25,765; 709 to 636 | 29,648 to 31,087; 857 to 767 |
| | Executor | 23,542 to 24,049; 785 to 786 | 41,343 to 40,379; 1,336 to 1,305 |
| | Nodes | 14,332 to 14,103; 519 to 532 | 26,193 to 28,815; 1,019 to 1,147 |

68bf692 also makes it cheaper when a rank wakes the executor before the others have called. This rig hardly shows that, and its gain was not measured.

The simulation's traces were the same, line for line, in 16 seeds before and after the first three changes, and in 10 of 12 for the last.
The other two first differ in one field of a parcel. The one of them that was repeated also differs between runs of the same code.

## Adapters

Bytecodes in kvpact's own code, before the four changes. The adapters were left as they are, and were not timed without the tracer.

| | 0.9 | 0048c60 |
|---|---|---|
| A step of vLLM 0.36, with 32 running and one new request | 15,433 | 16,463 |
| With 64 that only decode, their start and end included | 8,612 | 9,161 |
| SGLang writes 16 pages | 4,377 | 4,928 |
| It counts and reads them | 5,925 | 6,470 |

vLLM's own allocation of blocks takes 28,000 in the first of those steps.

## Wrong guesses, and what failed

- **That alternating would resolve 1%.** A part that a commit had not touched moved by up to 7%, often in five pairs of processes alike. The cause was not found.
  Only 02488f0 stood clear of that: the nodes' time fell to 0.80-0.85, while the untouched parts showed 0.92-0.98. For 68bf692 in etcd, a trial of its walks' half gave
  0.92 and five of the whole gave 1.00-1.05. 6256ce1 showed no gain in time.
- **That time would follow bytecodes.** They are back to about 3% above 0.9's, and the time is up to 8% above. `perf` puts 70% of it in the interpreter, and finds no new native cost
  but the table of departed blocks, at 0.5% of a node. More code on cold caches is a guess at the rest.
- **That 0.10 cuts offloads of 64 KiB slices into more turns.** Under the tracer it made two to three times as many. Without it, a node gets 12 to 14 requests for a turn, against 0.9's 13 to 15.
- **That there was a hot spot left.** With 8 chats at once, no function has over 3% of a node's or an executor's bytecodes and calls.
  Being level with Valkey at 4 KiB needs fewer messages or compiled code, and no more trimming.

## A second look, which changed nothing

With tiny turns and 8 chats at once, one 10 s run of 09ffde7 on a very busy machine took 1.13 times 0.9's CPU time: 1.09 in the schedulers, 1.11 in the executor and 1.16 on the nodes.
Yet under cProfile a turn made no more calls: 1,329 against 1,388 in the executor, and 920 against 1,119 on the nodes. Those counts move with how often a loop wakes.
`perf` put 67% of the executor's loop in the interpreter and 22% in the kernel. The target of 13,500 blocks a second leaves that loop a third of its time, of which the kernel alone would take two thirds.

| Tried | Its own effect | Why it was left out |
|---|---|---|
| The executor's workers move transfers from 256 KiB on, and not from 2 MiB | Its loop takes 0.87 times the CPU time for tiny turns, 0.83 at 4 KiB and 1.01 at 64 KiB. All parts together take 1.02, 1.09 and 1.00. One 12 s run each | It would raise the limit of one loop. But at 4 KiB all cores are the limit |
| The rings' functions take their arguments without a format string | Not timed. A whole call takes 0.12-0.24 us, and a request makes about 70 | Under 1.5% of the loop, even if they were free |
| A node reads its clock once a turn, and not 14 times a request | Not built. Samples put it at about 3% of a node | Expiry is judged by that clock |
