# Keeping every completion within 2 s

**Replaced by [one deadline](deadline.md).** This is how release 0.2 did it.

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

## What 186,000 more seeds found

At 9eac410, 18 of them passed the bound, by at most 0.1 s. None gave a wrong answer.

| Seeds | Cause | Fix |
|---|---|---|
| 11 | A call without an id was paired a full second late, and its verdict then waited another | It has the same deadline as a call with an id. Limiting only that second wait left the others: a directed test showed it |
| 2 | Offloads of one key, each waiting 0.2 s for the verdict on the one before. We counted a verdict as late only at the second look, so the line seemed to move half of the time | Awaiting a verdict is standing still. A line of many hundreds now fails its tail even with no fault. Sparing a line that moves briskly was dropped on paper, since a fault would find it still 8 s long |
| 3 | A rank woke from a pause and read old messages, so a link that TCP was retrying ever more slowly looked alive for 2 s more | While sealing, a link is closed after 1 s of silence |
| 1 | The leader's messages fell behind little by little, so no gap between them was long | A follower also compares each message's delay with the last one's |
| 1 | The check was wrong: it missed an epoch that ended in the turn in which the next formed, and so counted time without a majority | The check |

Four more broke promise 2. In three, a restarted node dated a whole run by its last block, so a newer block
looked old and was evicted at once. In the fourth, news of a restarted node went into a neighbour's cut
link, and nothing awaited an answer. TCP was still retrying it when a reload came, 1.6 s after the cut
had healed. A probe now follows such news.

Of the next 144,000 seeds, at 89698e3, two failed. In one the deadline of a nearly late call left too little
for four hops over a slow link, so it now allows for the measured round trip. In the other the workload was
wrong: one rank made two equal calls without ids in the other order, which only the check could know.

Of 77,000 at bf5bbd9, two failed. One was the check at rest, which gave a node 11 s to expire slices that a
dead rank's TCP had delivered late. In the other an offload waited for a link, moved for 0.4 s, and waited for
another.

| Option | |
|---|---|
| A wait for a link counts from its start | Needed, and not enough: the progress between took 0.4 s off the sum |
| Progress takes nothing off | A long operation would fail by many short stalls. Dropped on paper |
| **Between the ages of 1.5 and 2 s, a sum of 0.5 s is enough** | The seed takes 1.66 s |

That ends some operations that would have made it. A review found two: an offload behind a 0.7 s one of its
key, with a rank 0.9 s late, and 6 of 8 long offloads whose node paused for 0.7 s after their first second.
Then 112,000 fresh seeds passed at 99948bc.
