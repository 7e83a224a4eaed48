# Only a fresh answer confirms a date

## The problem

[0.12's store date](timer-and-store-date.md) was the median of remembered votes, which an executor kept going by its own uptime. Guards dealt with the ways in which that goes wrong: void votes, machines that split into several, and held hits for a node on the executor's own machine.
Independent tests on real processes, with shifted clocks and boot ids, got past those guards with 12 scripts (K1160 to K1164, K1195 to K1197). In each, most machines had the right date.

All have one cause. A remembered vote stands still with its holder, and so is no second opinion.

## The rule

An answer that has met an expiring write counts once half of the machines, asked after the call began, have read a date before that write's end. If most dates are right, one of any half is.
An offload with an expiry asks first, and dates its writes by the earliest of the half that agree best. Remembered votes remain as a guess, which saves a second request and decides nothing.

## The options

| Option | Why not |
|---|---|
| The kernel's flag for a synchronised clock | It survives a pause. On the machine that ran these tests it is unset, with a right date |
| Fresher or more exact votes | They stand still with the executor all the same |
| Sequence numbers in place of dates | They cannot measure a life |
| At most three witnesses | It keeps promise 9 only up to six machines. With three of eight paused together, a prototype served late in 1 of 8 tries, and in 0 of 14 without that cap |
| One question to half of the store for each call | 24 requests a call among 48 nodes, at any rate of calls. Rounds that calls share need 2.6 at 5,000 calls a second |
| Dating an offload by the guess, and confirming that before the vote | It saves a round trip. But the first offload after a pause fails, and so does an idle replica's beside one wrong date. Nor does it notice a guess that is ahead, which makes a write late for good |
| Links to four machines that always stay open | Stores with no expiry would pay. Witnesses are dialled when needed |

We found no cheaper way that keeps the promise. Any set of fewer than half may have been paused together, and nothing in their own clocks shows it.

## What building it showed

- **A witness's round trip hid a pause of the same length.** The prototype asked only whether a witness could agree with the guess. With witnesses that take 0.6 s, a pause of 0.5 s would pass.
  So a node now says how long the writes that it found have left, and the witness must have read its date before that end. A pause then also costs no second request unless a write has really ended.
  Nodes of 0.12 do not say it, and for them the looser test remains. So it does for an offload, which would otherwise fail whenever a write that it finds ends during the call.
- **A miss can be wrong too.** A guess that is ahead hides living blocks. So does one that is behind, on a node that has rebooted. A read goes again whenever the round shows that its date was off.
- **With no witnesses, an answer lost all its hits,** also those that never expire. It now goes again with a date so late that it hides exactly the expiring ones.
- **A held answer made its node look silent,** since an open lookup stands in for a ping. Such a lookup no longer does.
- **Members that were never heard** count as one machine for each host, or a dead node would stop all expiring calls of a store on one machine. But several machines can be behind one host, and one machine can have many.
  So an executor that has heard all members tells the nodes their count, and those tell the next executor ([K1362](bugs/K1362-dead-containers-count-as-machines.md)).
- **Sets of addresses decided whom to ask,** so simulated runs did not replay. The order is now fixed.

## Costs

Simulated, with messages of up to 1 ms, and calls of 4 small blocks one at a time. Times are medians of 200 reloads and 60 offloads.

| | Before | After |
|---|---|---|
| Any call that meets no expiring write | 1 request for a reload, 2 for an offload | The same, and the same 1.4 ms for a reload |
| Expiring reload, 3 nodes | 1.51 ms, 1 request | 1.47 ms, 2 |
| Expiring reload, 48 nodes | 1.48 ms, 1 request | 2.38 ms, 25 |
| Expiring offload, 3 nodes | 3.25 ms, 3 requests | 4.53 ms, 4 |
| Expiring offload, 48 nodes | 3.63 ms, 3 requests | 5.37 ms, 27 |

| Expiring lookups a second, from one executor, among 48 nodes | 100 | 1,000 | 5,000 |
|---|---|---|---|
| Requests for each | 24.5 | 12.8 | 3.6 |
| Median and slowest 1%, ms | 2.4, 4.6 | 3.4, 4.9 | 3.4, 4.7 |

The simulation charges no CPU. With stand-in links, a round took the executor 0.03 ms among 3 machines, 0.29 ms among 48 and 13 ms among 1,000, without its messages.
So a fleet whose calls mostly expire sends each node half of all executors' rounds. Among 1,000 machines that would be the main load, and each executor needs 500 links. No real fleet has run with this.

A replica that reaches fewer than half of the machines loses its expiring calls, even to a node that is well. To it, that looks just like a pause of its own.
The simulation's checker allows that only while faults have touched so many nodes. It also lets an offload with no expiry fail as `clock` while the date is in doubt, if it finds an expiring write: 2 of 300 seeds of `mixed` had that, with one wrong date and one of two nodes away.
A read would go again with the later date, but a node repeats its answers to a claim. Two checks went with the old rule: that such blocks hit though all other machines are away, and a planted bug by which a node keeps a step of its date to itself, which no longer breaks anything.

## Where no rule can tell

Each argument names two runs in which all programs see the same. [An independent review](changed-tests-0.13.md#the-arguments-that-no-fix-exists) found that the first two hold, and the third only for two machines.

**A lone machine's date (K1166).** In one run the machine is down for an hour, and its date goes on from the shutdown. In the other it is down for a second, and its date is right. Promise 2 wants a hit in the second.
One proposal was to withhold until the kernel says that the clock is synchronised. We read that flag here: unset, with a right date. So on such a machine every reboot would lose all expiring blocks, retained ones too, with no date wrong.
That ends a case which promise 9 does not cover by breaking one that promise 2 does, and it leaves a paused lone machine as it is. It was not built.

**One of two dates is ahead (K1198).** In one run the rank's date jumps a day ahead. In the other both machines stand still for a day, and only the rank's is then set right. The node's timer keeps step with the rank's uptime in both, so the proposal, to go by the timer then, serves a day late in the second.
A miss ends when the date is set, and a late hit cannot be taken back. A third machine ends the doubt.

**The two exceptions in the promises (K1266).** Promise 9 lets dates that differ by under 1 s hide a block that much sooner. If two machines differ by 0.6 s, either may be right, and only the later date is never late. The alternative is to fail every expiring offload unless dates agree to within 0.5% of its life, which weakens promise 7 instead.
Promise 7's exception is the case of K1198, for writes: a write keeps its date for good, and with two dates that disagree, one choice is late and the other loses the block at once. The exception for Valkey is gone.
