# Why short reloads are late in a fleet, and a pace that did not help

**Chosen:** the window of [window.md](window.md) stays. Pacing its turns gained nothing that we could tell from noise.

## The problem

In the [scale model](fleet-0.10.md), almost every late reload is a shared prompt's four blocks. Those have 61 ms, for the match and the reload.
We logged each question of each walk, and each node's gauges once a second. These are medians in ms, on 48 nodes with no tenants, racks or disks:

| Inbound links used | One question | The walk | The match has ended on all ranks | The reload has | On time |
|---|---|---|---|---|---|
| 67% | 10 | 25 | 32 | 51 | 73% |
| 84% | 13 | 30 | 38 | 61 | 50% |

- **A question waits behind the offloads that are in flight.** An idle round trip takes 2 ms on these VMs. Under load, with no slice in its way, it takes 2 to 8.
  The window must cover that, or the link idles. With tenants, second copies and disks, a question takes 20 ms.
- **A round takes as long as the slowest of its 8 to 16 questions.**
- **Two walks in three took a second round.** An executor asks ahead only for a prompt that it has met, and each had made only 12 to 32 matches.

So such a request needs three slow round trips, and two once its prompt is known.

## What we tried

The gauges showed links at their full rate with 20 to 60 ms in flight. So the window's slack seemed to buy only a queue.
In `experiments/links/paced-turns.patch`, a turn beyond the tight window is granted at the rate that the link has shown:
a little faster while the quickest of the last eight turns was quick, and a little slower otherwise.

Each row is one run. *Hit on time* is given before and after a rack is lost.

| Nodes, racks | Slower, faster; quick within the tight window plus | Question, p50 / p90 | Offload, p50 | Hit on time |
|---|---|---|---|---|
| 24, no fault | No pace | 20 / 33 | 803 | 96.7% |
| | 0.9, 1.25; 0 ms | 19 / 35 | 1,023 | 88.1% |
| | 0.95, 1.1; 0 ms | 18 / 28 | 744 | 98.4% |
| 24, 6 | No pace | 45 / 150 | 2,077 | 95.0%, 28.9% |
| | 0.95, 1.1; 0 ms | 38 / 108 | 1,747 | 84.2%, 48.1% |
| | 0.92, 1.05; -3 ms. One machine's history was fetched too early | 40 / 99 | 1,591 | 88.9%, 48.3% |
| 48, 12, after the fix of [refilling](limits-at-scale.md) | No pace | 20 / 35 | 887 | 98.3%, 94.6% |
| | 0.95, 1.1; 0 ms | 19 / 34 | 1,065 | 98.1%, 91.6% |
| | 0.97, 1.15; 6 ms | 22 / 41 | 1,087 | 97.1%, 88.1% |

The comparison is not clean. In the first and last groups, the run without a pace happened to have a store with no earlier maps, and so half the questions.
The pace may well help in the middle group, where the links were offered 112% of what they carry. That was not repeated after the fix.
It never shortened a calm question by more than 2 ms, and a short reload needs about 8.

## Wrong guesses

- That the window made questions take 100 ms after a fault. Turns took only 30 ms then. Each question was going to three nodes, one after another.
- That the links had room. With second copies, headers and questions they are over 90% full, and their queue of offloads is hardly ever empty.

## Not tried

- A class of its own for questions in the switches. These links have none.
- A match that reloads in the same operation, so that the reload overlaps the second round.
