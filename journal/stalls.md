# Keeping every completion within 2 s

**Chosen:** add up the time for which an operation stands still, and give a walk one deadline.

## The problem

Each wait had a timeout below 2 s, and 2 of 100,300 seeds still passed the bound. So did real processes
under stacked faults, by 0.1 to 0.4 s. In each, waits came one after another:

| Case | Waits |
|---|---|
| Seed 27574 at c63a8be | An offload behind others of the same key, each waiting for a late or mistaken peer |
| Seed 63552 | A walk that waited 1.5 s for one node, and then asked another that was cut off too |
| Ranks that submit two offloads of a key in opposite orders | Each waited 5 s for the other. No seed drew this |
| A paused rank under overload | The seal, and then half a second for a cancelled batch to leave its link |

## Options

| Option | |
|---|---|
| Shorter timeouts | Any number of them can follow each other. And short ones take busy nodes for dead: see [overload](overload.md) |
| A deadline for every operation | A long reload on a slow link is no fault, and must finish |
| A deadline from the last progress | One millisecond of progress between two waits starts it again |
| **Time standing still, less time moving** | An operation ends at 1.3 s of it. One whose lane moves at least half of the time never does |

The first three were dropped on paper. An offload that
waits for an earlier one of its key stands still when that one does. A walk moves no slices, so it has a
plain deadline of 1.5 s, and ends with what it has found.

**The cost.** An offload behind another of the same key now fails if that one takes over 1.3 s longer on
another rank than on this one. It used to wait 5 s.
