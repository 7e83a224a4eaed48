# Figures of 0.8

The question: does [the redesign](write-once.md) cost speed? Each block now has a stamp in its key, its request, its vote and its verdict.

`taskset -c 0-15 python -m benchmarks.compare run kvpact --slice-bytes SIZE --depth DEPTH --seconds 4`, with `--capacity 16GiB` from 640 KiB and
`--stores 6` at 64 KiB. An otherwise idle 32-core AMD EPYC VM ran a72ce54 and f24c399 in turn. A run with * was over its budget.

| Slices, depth | Commit | Blocks a second, in the order of the runs | Median | CPU-s a GB |
|---|---|---|---|---|
| 4 KiB, 16 | a72ce54 | 32,084; 29,039; 23,279*; 24,745; 31,921 | 29,039 | 14.5 |
| | f24c399 | 30,819; 27,663; 23,183*; 28,771; 29,064 | 28,771 | 14.7 |
| 64 KiB, 12 | a72ce54 | 19,817; 15,576; 13,018; 15,511; 17,672 | 15,576 | 1.76 |
| | f24c399 | 16,896; 15,103; 13,344; 16,767; 18,405 | 16,767 | 1.65 |
| 640 KiB, 3 | a72ce54 | 3,850; 2,964; 3,604; 3,261; 3,739 | 3,604 | 0.77 |
| | f24c399 | 2,925*; 3,254; 2,957; 3,456; 3,343 | 3,254 | 0.86 |
| 2 MiB, 2 | a72ce54 | 1,080; 912; 972; 1,055; 1,277 | 1,055 | 0.82 |
| | f24c399 | 1,011; 1,016; 1,044; 1,140; 1,184 | 1,044 | 0.81 |

Plain Valkey ran after each of those ten rounds. After the new commit's it made 571*, 629*, 683*, 672* and 891 at 2 MiB, and after the old one's 664*, 586*, 636*,
728 and 679. At 4 KiB it made 101,516 to 145,220. It is the same program in both, so that spread is the machine's.

**640 KiB looked 10% slower,** and three earlier runs, at 8b56623 and a depth of 4, had leaned the same way. So it ran alone, ten times each for 5 s:

| Commit | Blocks a second | Median |
|---|---|---|
| a72ce54 | 2,195*; 2,726*; 2,727; 2,721; 2,800; 2,855; 1,671*; 2,593*; 2,800*; 3,094 | 2,727 |
| e63f6f3 | 2,260*; 2,838; 2,657; 2,355*; 2,627*; 3,027; 2,420; 2,709; 2,777; 2,923 | 2,683 |

That is 0.98 times, and well inside the noise. These runs cannot show a cost of under about 5% at any size.

**What is slower.** An offload of plain keys used to replace, and so made no claim. Replaying 40 s of the chat trace with plain keys took 13.6 s of CPU
before and 15.4 s after (one run, before small plain offloads could send their slices with the claim). On Valkey, plain keys are 18% slower at 4 KiB
than replacing ones were. Programs that already passed `if_absent=True`, as both adapters do, pay nothing new.
