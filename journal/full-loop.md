# Reloads on time past the loop's limit (K405)

## The problem

With tiny requests, 99.5% of reloads were on time at 4,500 blocks a second, and 3% at 6,000. Goodput held. But the share of requests that the leader
lets in aims at a mean wait of 0.15 s an operation. In a full loop all of that wait falls on the matches, which took 0.3 s, and the budget is 50 ms.

## Options

| Option | Outcome |
|---|---|
| Aim the share at a wait of 10 ms | Failed on paper. The share moves in steps of 15%, by a mean over 0.3 s. In that time a step adds 45 ms to the queue |
| Serve the newest first | Failed on paper. A scheduler whose ids must rise waits for its oldest match, so all its reloads would be late |
| Drop every request that has waited 10 ms | Failed on paper. Of a step's burst only the first few would be served, and the loop would then idle |
| Refuse offloads first | Not built. A chat whose offload is refused has nothing to reload at its next turn |
| **Each new request pushes out one that has waited 10 ms** | Chosen. The line cannot grow while it is late, and never runs empty for that |
| **And a turn begins 8 operations, not 16** | Chosen. A match and its reload take about seven turns, which lasted 6 to 8 ms each |

Both apply only once the leader has found an overload, so a burst, or a caller with a fixed number of calls open, is served as before. The share now aims at 7% of drops, and refuses
the rest at the submit. An overload is also found once a request has waited 0.3 s for the loop. Before, that took 0.9 s.

## Figures

`kvpact bench --replicas 2 --ranks 8 --slice-bytes 16KiB --request-blocks 3 --prompt-blocks 1 --slots 4096 --warmup 4 --seconds 7 --rate R`. Single runs in turn,
on a machine whose other cores were busy. Each cell has the goodput in blocks a second, the share of wanted blocks that hit on time, and the reloads' p50 / p99 in ms.

| | 6,000 offered | 13,500 offered |
|---|---|---|
| On 16 cores: before | 4,526; 0.2%; 157 / 490 | 4,322; 0%; 380 / 660 |
| Pushing out alone | 5,206; 22%; 56 / 174 | 4,812; 4.5%; 66 / 195 |
| That, with shorter steps in the bench | 5,054; 18%; 59 / 382 | 4,138; 2.5%; 77 / 367 |
| Those, and always 8 a turn | 4,989; 66%; 36 / 69 | 4,306; 17%; 43 / 90 |
| On 14 cores: before | 4,718; 5%; 381 / 1,423 | 3,349; 0%; 338 / 670 |
| **As chosen** | 4,201; 41%; 43 / 100 | 3,505; 6.7%; 59 / 304 |
| With 4 a turn | 4,220; 18%; 139 / 530 | 3,165; 11%; 46 / 194 |

A refused request counts as late, so no row can do better than its share of hits: 67% and 23% in the chosen one.

With two executors for four ranks, on three cores, the same rule cost 14% of the goodput in both of two runs, and put no reload on time. A drop is then
a round of agreement on work that the peer has begun. So only an executor that serves its whole replica drops.

In `kvpact drill starved-cores` on one core, the queue is at the nodes and little is dropped. Goodput was 66-103% of capacity before and 83-115% after.
In both, some runs took over 4 s to be normal again.

## Wrong guesses

- **That the bench made reloads late,** since it looks for new requests only every 0.1 s while some are refused. A busy rank wakes for its completions anyway. The bench stays as it was.
- **That 0.10 turns more matches away on a full link because it repeats lost packets sooner.** See below.

## What is left

- An overload's first second is late, and so is a load so near the limit that no queue grows.
- The drops pay no heed to conversations or tenants. Beside a flood, other tenants lose about 7% of their requests, where before all were late.
- `kvpact check` can count these refusals as violations, as before. It takes a loop for full if that *ran* 90% of the time. A log of the leader showed
  it running or waiting for a core 93-98% of the time, while the machine's cores were under 90% busy. The waiting was 3-22% on 14 cores, and 45% on three.
  On three cores, only runs with the short queue showed such violations.

## Offloads that end as `hit` on a full link

`kvpact drill full-link --replicas 2 --ranks 2 --slice-bytes 64KiB --link-rate 20MB`, at ten times the link's rate:

| | Offloads' hits, of the link's rate | Blocks of matches that missed as `overloaded` | Reload p99 |
|---|---|---|---|
| 0.9, four runs | 4-18% | 608-1,488 | 1.2-1.4 s |
| 0.10, six runs | 1-21% | 680-1,680 | 1.6-3.5 s |
| 0.10 repeating packets after 200 ms, four runs | 1-12% | 792-984 | 2.1-5.6 s |

Both releases pass over a node that has over 0.5 s of reloads queued. The request then offloads blocks that the store has. So those hits are not new.
The p99 is the slowest of only 17 to 29 reloads. Their median was 0.93-1.05 s in four more runs, and 0.95-1.02 s in two of 0.9.
But one or two reloads took longer in every run of 0.10, after their matches had ended. Why was not found.
