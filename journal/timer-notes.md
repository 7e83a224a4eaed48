# A timer goes on from the latest note

## The problem

A node keeps its notes in the data directory, on each drive and in the cache folder. 0.12 believed the first place that had one, or the last drive, and wrote that over the others.
So a drive that returned set the timer back by its whole absence (K1192). The timer could also run ahead, and delete retained blocks (K1193).

## The rules

1. **All notes come from the place with the latest clock note.** That is the highest timer, but for one case: a run from a stale drive alone forks the timer, and taking the higher would end that run's blocks early. Only dates show a fork, so the note has one now.
   They decide unless one is missing, as from 0.12, or lies ahead of the present.
2. **The clock note is rewritten in place** if its file system is full. No rule for choosing helps if no place has a newer one.
3. **The uptime counts only as far as the date agrees,** unless this machine's own folder has the latest note. Clones of a virtual machine share a boot id.
4. **A timer that had to begin without a note says so.** A drive whose note is from before that beginning takes the timer back by the reboots that it had left out, before any of its times is read.
5. **A date counts as set back only while it is earlier than before a reboot** (K1194). 0.12 remembered for good that there had been one.

Dates and times on a timer are types of their own where they are made, saved and sent. Inside the index they are still plain numbers. A timer's value goes only to an executor, which gives it back to the same node.

## The options for a drive that is late

| Option | Why not |
|---|---|
| Refuse expiry and retention until it opens, and then restart | A new node with one dead drive would refuse them for good, and a restart loses the memory |
| Begin at 0, and jump forward | The jump ends all that was stored meanwhile |
| Shift that drive's times | The shift must be saved with each of its entries |
| Take the timer back (chosen) | It is the one case in which a running timer goes back. What was stored meanwhile is retained, and keeps its bytes, longer by those reboots. Its date still hides it in time |

The first try did nothing for the script that had shown the bug. A node in a new container guesses its id, and the late drive, which has the true one, is used but was given no notes. It now shows its clock and gets the next.

## What is left

After a crash the timer goes on from its last note, which may be a minute old. That only lengthens times. A file system that copies on write may have no room even for a note in place. On a full one the other notes stay behind the clock's, as they did in 0.12.
