# Calls without ids, and private generations

Both let ranks agree on a name that no caller gave them. Both were built by counting, and both
mixed two writes.

## Calls without ids

**Conclusion: a call is paired by its name, and by nothing else.** A name is the kind, the keys and a label, and stands
for one attempt. All that follows under "What we tried first" is deleted.

Each rule there closed one way of pairing wrongly, and left another. At d101ca9 a mixed hit still needed no fault: in
6 of 20 retries under the label that the manual recommended, when one rank had skipped the first try. The messages of
such a run equal those of a correct one, so no rule at the leader can help. Only the caller knows which attempt is meant.

| Option | |
|---|---|
| Keep guessing, and warn | A wrong answer with a warning is still wrong |
| Ids only | Safe, but SGLang and asyncio schedulers share no order of calls |
| Derive the write id from the name, and skip the leader's round trip | Two attempts would share a write id once a name is forgotten. Dropped on paper |
| **The leader gives each name a fresh id once all ranks have offered it. A rank raises if it reuses a name** | About 110 lines in place of 370, and no counts or timing |

Three details remain. The leader remembers failed names, so that a late rank fails at once: if it waited a timeout of
its own, a blocking caller would stay one call behind for good. A rank remembers its last 16,384 names in tables of
512, since rehashing one large table took 1.5 ms. And reads still begin before the id comes.

What is left to the caller: a rank that skipped an attempt cannot know that its peers reuse the name. A peer that made
both calls raises, but its first call may by then be paired with the skipper's second.

**SGLang** gives a backup no request, and may back the same pages up twice. Its operation and node ids are counts that
each rank keeps. But pages have other bytes only if they were computed again, which puts a request into the tree on
all ranks at the same step. So the last such request names the attempt. A prefetch that SGLang reissues for the same
pages before any request has entered the tree reuses its name, and is a miss.

### What we tried first

**The problem.** The leader paired equal calls in order of arrival. A refusal was no vote, so the
peers' call paired with the refused rank's next one. An outside check got a hit with rank 0's slice of
one write and rank 1's of another, with no fault at all. The rule for latecomers did the same after
any timeout, and one of our own tests demanded it. Ids that the leader assigned restarted in each
epoch, and a successor executor gave an old call a new call's verdict.

| Option | What happened |
|---|---|
| Tell the leader of each refusal | Needed, but not enough: the note is lost when the ring is full, the executor is down or no epoch runs |
| Fail all equal calls after any such loss, until they stop | Safe. But a caller that retries one key never stops, and never recovers. Dropped on paper |
| **Count equal calls in the scheduler, and pair only equal counts** | The count outlives executors and epochs. Refusals cost only their own call |
| **Hold a verdict while some rank has made the call once more** | Catches a skip whose next call is already on its way |
| **`label=`** | Takes the doubt away: equal calls of different requests never meet. The adapters and `AsyncExecutor` use it |

Counts go wrong for good after a skip or a restart, so the leader must learn new offsets.

| Rule for ending a doubt | Result |
|---|---|
| Two rounds in a row whose calls lay closer to each other than to the round before (3b04b2b) | Wrong. The chat trace under random faults found it within an hour: reloads of one prompt came 1-5 ms apart, ranks lagged by as much, and calls were paired one apart for 20 s |
| Only a pause longer than the peer timeout | Sound, but a hot key never pauses |
| Eight pauses that agree, each 8 times longer than the spread between ranks, over two peer timeouts | 20 seeds of such bursts, 3,000 calls each: none askew, and over two thirds paired. A skip costs equal calls about 2 s. Still wrong: an independent check ran one rank a whole period late, and every write was a mix |
| That, and all ranks must have met in another operation during one of the pauses | The same check then made only a rank's offloading thread late, and got a mix again |
| **That for reads. Offloads take new offsets only from a rank that has restarted** | A skip and a steady lag of one call look the same, so one of them has to be served wrongly. A skipped offload's keys now fail until the counts are forgotten, or under a new label |

We first held only offloads, reasoning that a wrongly paired read still has right bytes. The
simulation showed that ranks then report different verdicts, which a lock-step scheduler cannot
survive. It also showed that an offload with an id overtook an earlier one without, and that a wrong
pair made two ranks order their offloads differently and wait 5 s for each other.

**Rare calls.** Ending a doubt took two or three pauses, however long each was, so a key that is offloaded
every 5 s failed 11 to 13 s after all had healed.

| Option | |
|---|---|
| Each scheduler starts its count again after a long pause | A pause near the limit resets one rank and not another. And a rank one call late is then paired. Dropped on paper |
| After a pause of three peer timeouts, any call is paired by its count (fb9afc6) | A rank's first call has no earlier one, so a blocking caller that had skipped never caught up. An existing test showed it |
| **The same, for a call that no rank has made yet.** After a restart, counts are compared from the opening | 200 seeded restarts at gaps of 0.3 to 10 s: none askew, and no failure after 10 s |

**A skipper that is ahead.** The hold above needs the peers' second call to arrive before the verdict. An
outside check that skipped on purpose got 5 mixed hits in 40 s, since an offload takes 3 ms and busy ranks
are further apart than that.

| Option, for calls without a label | |
|---|---|
| Every verdict waits a peer timeout | Closes it, and leaves a blocking caller one call a second. Dropped on paper |
| A verdict waits four times the unusual part of the gap between the ranks' calls, and each such gap prolongs the wait | A rank that is steadily 20 ms behind, on a key offloaded every 30 ms, looks the same as a skipper 10 ms ahead. Its calls would fail for good |
| The same, prolonged only if all ranks made some other call in the gap, which a rank that is simply behind cannot do (2bf7d52) | One mixed write in 40 s. The skipper was ahead with a third call, so the ranks looked level for a moment |
| **After such a gap, the ranks must stay level for longer than they are usually apart** | None in three runs of 40 s. A call that one rank makes unusually late costs up to 0.75 s more |

**Forgetting.** A scheduler kept the counts of its last 4,096 calls, and we assumed that all ranks forget
the same ones. They do not if they call in different orders. An independent check saw one rank forget a key
that another still counted, and its offloads then failed for good, with no fault.

| Option | |
|---|---|
| Forget by age | The same edge, in time. And memory would grow with the load |
| Let offloads take new offsets after forgetting | Once a table is full, any skip could pass for that |
| **A call fades after 4,096 others, and is forgotten after as many again** | It has a count in all and one since it faded. Ranks that differ at either edge agree on the other count. It doubles the table |

The first two were dropped on paper. The next check found submits of up to 1.5 ms at every 4,096th call or so,
when Python rehashed a table. Calls are now dealt to 16 small ones by their digest.

**What no design can close.** Rank 1 skips a call and makes an equal one, while rank 0 still waits in
the first. Every message is then the same as in a correct run. A restarted rank that stays exactly one equal
call behind is the same: its count has no fixed start, so only timing says which calls go together.
Labels or ids remove both. Equal calls that ranks make in different orders are paired by order, too.

Pairing costs a round trip. Reads now overlap with it. Offloads cannot: their tag must be new for every
write, and a scheduler's counts are forgotten.

## Returning to a generation

After a rollback with `same_weights=True`, a match must find the old blocks while keys from before the switch stay
refused. Keys can be pickled, so the difference has to be in their bytes, and be the same on all ranks.

| Option | |
|---|---|
| Remember the keys that were matched | Unbounded, and a new match gives the same ones. Dropped on paper |
| Each rank counts its returns | A restarted rank is out of step for good. It is now a planted bug |
| The rank that walks puts its count into the plan | A restarted walker's keys are refused until it learns better. Dropped on paper |
| **The highest count of any rank, passed around with the tokens** | A restarted rank has it before its epoch forms. Keys are unchanged until the first return |

That count at first rose only on a rank that had left the name in its present visit, and was taken from any peer. A rank
that was late with a switch then took the new number while still under the old name. At the next return it counted one
more than its peers, and the first match failed as `peer_mismatch`. The count now rises at every switch with
`same_weights=True`, and is taken only from peers under the same name. If ranks differ in that flag, as a restarted one may,
a match can still fail until one message has passed between them.

We first refused a call that mixed keys of two visits. The simulation's last reload mixes keys from several replicas,
and failed in 147 of 150 seeds. The oldest visit in a call now counts.

## Private generations

The name was a digest of a count of switches. A rank that switched and then restarted was one off for
good, and at the next update shared a name with ranks that held other weights.

Each rank now draws a random token when it opens or switches, and the name is a digest of all of them.
The question was when a token is spent.

| Spent when | Fails how |
|---|---|
| A name forms | Ranks switch one after another. If a name forms half-way, the first rank's new token is spent and nothing forms again |
| An operation succeeds | With the store down nothing is spent, so one rank's switch alone makes a name for mixed weights |
| **Any rank makes a call under the name, even a refused one** | Open, switch, offload on every rank, with one rank 50 ms behind: the quick rank spends its token on a name with the slow rank's first. Work is then refused until the quick rank switches again |
| The same, unless some rank says that it left the name without a call (23900ae) | Mends that, but the slow rank may as well be a quick one that is an update ahead. 7 of 100,000 seeds stored mixed weights, so it was taken out |

The third row is the contract's rule, and so is its price: a rank that has made a call must switch again.

After one rank restarts, its peers cannot know that it has their weights, so no name forms until they switch. The
pressure, `stats().obstacle` and their logs say so.

A switch returns once every peer has its token. Without that, the first call after the last switch
could fix a name from an outdated list.
