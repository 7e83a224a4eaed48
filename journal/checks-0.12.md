# Checking the three rules of 0.12

**The problem.** The checks excused what shortening needed: any call with an `expire_s`, even a failed one, excused the miss of every write of its block.
Any node's fault excused a shortening hit, and a frozen node excused a late hit by its whole lag. Left as they were, they would have passed a store that kept none of the new rules.

## What the checks now demand

| Rule | Check | Planted bugs that it catches |
|---|---|---|
| An expiry never changes | An `ok` names a write that ends in time. `outlasts` needs a write with a longer life that may end later. Only a write's own expiry excuses its miss | 4 in the simulation, 6 in `expiry.pml` |
| Only a timer deletes | One wrong machine excuses no late hit. It excuses a miss, or `clock`, only while it may not be outvoted | 9, and 7 in `clocks.pml` |
| Bans of other lists | What such a ban names misses on every node, and hits again once the node with the ban is emptied | 4 |

The audit and `kvpact check` have the first rule too. The audit's replica of the previous release now gives every term, and it can step a node's date.
One run with stepped dates (4,861 operations) and one roll from 0.11 (4,981) raised no flag.

One excuse was added. Since K929, an offload that meets its tenant's erasure may fail as `cancelled`, as it already could for two other reasons.

## What they found

All four were fixed before the release.

| Found by | What |
|---|---|
| `clocks.pml` | An executor's machine is frozen, its date is then set right, and it first hears a second node. The first node's old hearing kept its vote, and that node added the unseen time on top. A write got a date that was late by the whole freeze |
| `clocks`, seed 232 | With the date in doubt, a node went by its timer, which had lost a reboot, and said `outlasts` for a write that ended in time. That is now `clock` |
| `clocks`, seeds 2093 and 2388 | NTP slewed an executor's uptime forward, and with it all the dates that it had heard. A write got a date that was 3.3 s late |
| `mixed_planned`, seed 1013 | [K1036](bugs/K1036-drain-among-full-pairs-never-ends.md), which has nothing to do with expiry. A stepped date only changed the run's course |

## Wrong guesses

- **A slack of 1.5 s for one wrong machine** looked harmless, and 600 seeds passed with it but for the second find. A review pointed out that the manual allows no such time. Without it, 2 of 400 seeds showed the slew.
- **Any call may meet a changed clock first,** we thought. But each offload came after a match, and reads began with the oldest write. A node that trusts a frozen executor was then caught in none of 25 seeds that only freeze. It is now caught in 6.
- **Three offloads in `expiry.pml`** did not fit in 3 GB. It has two.
- **`scripts/check-models` passed a model that Spin had refused to run,** since the failed step ended its job before it wrote an outcome. That now fails.
- **The simulation's reboots kept their boot id,** which did not matter while few simulated nodes kept a clock.

## Not covered

- The scenarios `clocks`, `absences` and `foreign_bans` run only by name. Default seeds get stepped dates from `mixed`, and no foreign ban.
- No scenario puts a rank and a node on one machine, or runs a program of 0.11. Staged tests do both.
- In `mixed`, freezes may make two machines wrong. Their whole errors are then an excuse.
