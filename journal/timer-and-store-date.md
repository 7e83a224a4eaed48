# Only a timer deletes, and a date only hides

This is the design of 0.12. In 0.13 [only a fresh answer confirms a date](fresh-dates.md), and [the timer goes on from the latest note](timer-notes.md).

## The problem

In 0.11 one clock for each node decided every expiry. It had to be right in both directions: if it was behind, blocks were served late, and if it was ahead, they were deleted early.
After a reboot the node had to guess how long it had been down, from its date and from executors that had known it. That guess grew to 180 lines, and each repair moved the error elsewhere.
[K638](bugs/K638-restart-after-a-clock-step.md), [K956](bugs/K956-frozen-uptime-serves-late.md), [K545](bugs/K545-copies-on-nodes-with-different-dates.md),
[K898](bugs/K898-date-set-back-drops-expiring-blocks.md) and [K955](bugs/K955-second-reboot-keeps-the-old-lag.md) were left.

## The options

A small model played stories of steps, reboots, pauses and moves on two nodes, with 0.11's real clock as the first option. These numbers are simulated, and were taken before the design was built.

| Served late / ended early | 0.11's clock | The writer's date | A timer and a median date |
|---|---|---|---|
| At most one machine wrong, 733 stories | 155 / 175 | 43 / 145 | 0 / 0 |
| Any machines wrong, 2,457 stories | 483 / 614 | 752 / 901 | 323 / 273 |

The third splits the two duties. The timer need only never run ahead, so it may count a reboot as no time. The date need only be right while it is read, since hiding can be undone.
On one node, taking the later of two dates for writes too was late in 136 of the 733 stories. Refusing those offloads brought that to 0, and is the reason `clock`.

No rule gets all stories right. An hour's reboot with all dates 59 minutes behind looks just like a minute's.

## What the model had left out

It let an executor read every date at once and for free. Building it needed these:

- **A heard date is a span.** A greeting may wait seconds in a socket. Taken as a point, a busy executor would find that right clocks disagree. So it takes the point of the round trip that is nearest to its own date.
- **An executor can stand still too.** It keeps the nodes' dates going by its own uptime, so one pause makes all votes wrong. Each request therefore says what the node's timer should show, and the node adds what it shows beyond that.
  The timer is used and not the node's date, or a step of that would hide blocks and date a write late. An answer that may mean a pause voids the earlier ones.
- **Dates change on open links.** A node tells its executors when its date steps.
- **A machine's name can mislead.** Votes are grouped by boot id. Copies of a virtual machine share one, and so do processes with shifted dates. Those that name one machine and disagree vote one by one.
- **The uptime can run ahead.** NTP speeds it up to slew a date forward ([K941](bugs/K941-slew-counts-a-timed-reboot-again.md)). The timer takes the slower of that and the raw uptime, minute by minute.
- **Other code took the node's clock for a date.** Nodes compare since when their logs of bans are whole. By a timer that is behind, a restored node would have vouched for too early a time, so those times stay dates.

## Wrong guesses

- The first plan kept 0.11's rule until `kvpact upgrade`, since the date needs room in the files. That took a second mode of the timer, and left new stores on the old rule.
  The date fits where 0.11 passes over it, so the rule holds from a node's first start. A write of 0.11 gets its end less the lead that 0.11's note had over the date.
- At first a node asked to be heard again whenever a request was 0.25 s later than its sender thought. A starved node gets all requests that late. With the added messages, 2 of 40 seeds of the simulation's `starved` took a node for sick, against 0 of 40 before.
  It now speaks up at 2 s, or after 5 s of smaller errors, and 0 of 40 fail.
- A new node's date was first compared with the median. A model of the rule found a hole: if the executor has stood still and its date has been set, the median is right, and a stale node adds the pause a second time.
  The new date is now compared with each earlier one.
- An executor first kept the nodes' dates going by its ordinary uptime. The simulation found 2 seeds of 400 in which NTP slewed that forward, so all of them were ahead, and a write got a date that was late by the slew.
  It now uses the raw uptime, and asks each linked node again after 5 minutes, since that drifts.
- 0.11 withheld all expiring blocks after a reboot with the date set back. The plain rule would have served them late in a store on one machine.
  But a date that leaves a write more time than its timer does must be wrong, so a node that has ever rebooted hides such a write. That needs no state for the write, and ends when the date is set.

## Encryption keys

The filter that carries the date also names the caller's keys ([K861](bugs/K861-removed-key-blocks-stay.md)). The search takes a block's latest write that the filter accepts, and not just its latest.
So two replicas with different keys each keep one write, where an earlier attempt had them hide each other's in turn.

## Costs

- An expiring offload fails while two machines are all that vote, and they disagree. 0.11 stored it.
- When a replica first hears a node whose date is ahead, the other votes are void for one round trip. Expiring blocks may miss in it, and their offloads fail.
- A node on a rank's own machine stands still with it. So its hits of expiring blocks wait for another machine's clocks ([K996](bugs/K996-shared-machine-stands-still.md)).
- After a reboot, retention lasts longer by the time that it took, and so do the bytes of blocks that have ended by the date.
- A node that loses its note, from all its drives and from the cache folder, starts its timer at the date. Blocks then end early by the time that its reboots had taken.
