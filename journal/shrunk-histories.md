# Collecting and checking the history of 960 replicas

## The problem

The one run at that size [lost its histories](fleet.md#four-times-the-fleet): they were too large for one transfer, and nobody looked before the machines went.
They could hardly have been checked anyway. 65 s of that load have 46 million blocks in their operations, each reported by 8 ranks. The checker
[took 2.9 GB for 10 million](history-checker.md), and since then several rules have come to go through all blocks once for each node.

## Options

| Option | |
|---|---|
| Each machine checks alone | Drops every rule that compares a reader with another machine's writer |
| Check a sample of the keys | Drops the rare violation, which is what a large run is for |
| Check groups of conversations apart | Prompts join them, and the rules about load need all |
| **One row for each stretch of blocks that fare alike** | Chosen. The rules stay as they are |

Only the last was built. Each machine compares its replicas' ranks, and saves one record for each replica. The final check cuts the keys wherever any
operation of any machine begins, ends or changes, and lets each piece's first block stand for it. A place changes about every 16 blocks, which sets the gain.

Two things nearly went missing. Whether a completion is late depends on other machines' faults, so each rank keeps its own calls that took 2 s or were undecided.
And a stamp that is given to two keys need not begin a stretch, so such rows are cut into single blocks.

Every story in the checker's tests is now checked whole and shrunk, and must break the same rules. Seven more plant violations that no machine can see alone.
We took five parts out of the shrinking, one at a time. The tests missed one, the merging of the machines' findings, until their violation was moved off the first machine.

## Sizes

From `python -m benchmarks.fleet_synthetic`, which makes up histories for the real requests. The target has 120 rank machines here, and the thousand 40. One run each, on a busy machine.

| Run | Whole, MiB | Shrunk, MiB | Largest file, KiB | Final check, CPU s | GiB |
|---|---|---|---|---|---|
| `target chats power-cut --plant` | 18.7 | 11.7 | 96 | 121 | 1.6 |
| `target agents lost-rack` | 12.6 | 8.6 | 67 | 97 | 2.0 |
| `target chats switch` | 25.5 | 15.3 | 122 | 115 | 2.3 |
| `target chats flood`, on 60 rank machines | 26.0 | 13.6 | 222 | 128 | 3.2 |
| `thousand chats calm` | 11.7 | 8.7 | 183 | 128 | 4.5 |

The planted violation was found, and the others had none. Shrinking took a machine at most 4 s. A replica's second takes 190 bytes here, and 160 to 190 in rehearsals.

A wrong guess: that shrinking would save most of the bytes. It saves a third, since the file already paid once for what ranks share. Its gain is the final check.
What keeps a history from being lost is that logs stay on their machines, and that the check's first line names any file that is missing.

Stretches alone were not enough. The first check of the power cut was stopped after 7 minutes, in a Python loop over 491,520 alarms. That loop and a few that
repeated work for each node were rewritten together, so their gains are not known apart. A third of what remains is `held_until_us`.
