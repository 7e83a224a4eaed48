# One deadline, and rivals in order

**Chosen:** an operation is voted on 1.3 s after it last got further, and offloads that want the same block line up
for it on each node. This replaces [stalls](stalls.md).

All figures are from the simulation. A seed's number holds only at the commit that it failed on, so rates are given instead.

## The problem

Twelve rules ended a slow operation, and each had been added for one seed. They kept promise 3 by failing work, which
nothing checked. Promise 7 now pulls the other way: an operation must end within 2 s of a fault, and must not fail
without one. With one deadline and nothing else, 4 of 500 seeds failed, and 7 of 600 of `conversations`.

## Rivals

An `if_absent` offload that meets another's write waits for that one's verdict, while it keeps its own claims.

| Step | What it mends | `conversations` |
|---|---|---|
| Claims go to one node after another | Cycles between nodes | 7 of 600 fail |
| Each block has a line, in order of arrival, and one claim carries all of a node's blocks | Cycles within a node. A failed rival's blocks went to whoever asked next, and a timeout broke the tie by failing one of two healthy offloads | |
| News that a rival got further is passed on at once | It aged by up to 0.55 s at each offload of a chain of waiters, so the third gave up | |
| A rival that is heard from is not overtaken for a late rank | Overtaking breaks the order of the claims, and so makes cycles | 2 of 600, both just over 2 s |
| An offload that has once stood still for 0.7 s waits for no rival beyond the age of 1.3 s | Waits in series | 0 of 600; the longest wait is 1.46 s |

The middle three were measured only together. One seed of a later 2,000 showed that a stopped rival must be overtaken
before that age, after 1 s. Otherwise its whole line runs out of time at once, and fails on each other.

| Option that lost | Why |
|---|---|
| An old offload bears with a still rival for 0.7 s, not 1.3 s | Built. Three such waits still passed 2 s: the 2 of 600 above |
| A flat limit on waiting for rivals | On a full link a healthy rival takes longer than any limit. On paper |
| Write a second copy in place of waiting | No chains at all, but a placed key is written once, and `if_absent` must not replace a stored write. On paper |
| A roll call before every claim, so that no late rank holds a block | Two more hops for every offload with an id. On paper |

### Lines that a fault makes long

At 4b10905, 19 of 100,000 seeds failed. One was the check at rest, which timed a write's expiry from its last slice, although a dead
rank's hold came later. The other 18 all had small turns, and 17 a path of 20 ms. We read six of them, and aimed runs at each cause.

| Cause | Rule |
|---|---|
| On a path with jitter, a node's window shrank to two turns on an empty link | Its rate was then taken for the link's. Only a second full period, in which the window has had its slack, now shows an overload. And the rate is never below that of one turn among others. Turns have also grown: see [links](links.md) |
| A line was long because of a fault, but no step took 0.7 s, so it counted as moving. Its writers failed in turn, or were on slow paths, or one rank had lost a node and gone on to the next before its peers | Patience for rivals ends at a fixed age. Only a *long transfer* ahead gives more: one that has been in a node's queue or on its link for 0.5 s. Answers and holds carry that from node to node |
| The same on a full node | Those in line get the first one's `store_full` |
| An offload used all its patience on a stuck rival, and then failed on a healthy one | The last 0.3 s are only for rivals that move |

The aimed runs are `conversations` with two ranks, a path of 20 ms, small turns, and three clusters of faults on links to nodes.

| Rules, each with a window for the upper quartile of round trips, which was not kept | Late completions | Longest wait of the others |
|---|---|---|
| None | 4 of 400 | 1.99 s |
| The node tells a waiter when a rival failed; `store_full` for the line; the last 0.3 s | 3 of 400 | 2.00 s |
| In place of the first of those, news of a fault is passed along the line, and ends the patience of all in it | 0 of 500 | 1.74 s |
| **In its place, only a long transfer gives more patience.** With slow and lossy paths among the faults, and the window as it ships | 0 of 260 | 1.87 s |

The second row failed because most rivals had not failed yet: they waited for each other, and moved a little every half second.
The third was on main for an hour, and 2 of 30,000 seeds then showed its gap: a path that is 50 ms slower is a fault that nobody notices.
The last at first dropped one case that the third had: a rival with a long transfer, one of whose ranks has lost another node, kept others
waiting for 4 s. Its holds now say that it has met a fault, and its transfer then gives nobody more time.
The price of the last is that a line of healthy writers with short transfers is waited for only for 1.6 s. An offload then overtakes
those that are not complete, and fails on the blocks of one that is. That takes a line about ten deep on a path of 20 ms.

## A replica's own offloads of one key

8 of 2,500 seeds of `race` failed here, and then 1 of 1,500, and then none of 700.

- The leader looked for skipping and late ranks only once some rank had voted. Behind the roll call or an earlier offload
  none had. Ranks now name the operations that they delay.
- An offload waited for the *verdict* on the one before, and so for the slowest rank's line as well as its own. It now
  waits only until its own rank has sent the earlier one. A write is complete with its last slice, so the order holds.
  The rule for ranks with opposite orders went with it.

## A node that trickles

A node's word counted as progress, so a link that slowed to 5 Mbit/s held offloads for 6.9 s. We first guessed that the node
admitted too much. It saw no queue at all: small transfers need no turn, and turns were sized for the old rate.

| Step | Longest wait, 8 ranks, a node at a tenth of its load |
|---|---|
| The word counts for 4 s at most | 6.9 s |
| The node reports a wait while puts crawl in | 8.5 s, now of reloads; offloads 3.8 s |
| The word does not count while a turn of several slices drags on | 1.5 s |

The last step failed 63 of 3,000 seeds, all on links that were slow from the start. There every turn lapsed, so the node
never learned the rate, and one slow echo made turns of seconds. Turns no longer grow while they take long.

Such a node is not called sick. Nothing tells it from one that is short of cores, and a busy node must never be.
An operation that a node has admitted to its queue can still wait there for up to 4 s.

## What else the checks found

| Finding | Cause | Fix |
|---|---|---|
| A flapping node got 1.7 times its load | A ping every 0.15 s of silence, and a withdrawal and a ping for each cancelled read | Any open question serves as the ping, and small reads are not withdrawn: 1.04 |
| An idle link with varying round trips shed work | The window fitted the median trip, so each sample showed a lower rate | A long queue opens the window |
| A link cut one way was not noticed for 2 s | The node gave the rank a turn for each of its jobs, and each was a sign of life | A rank with a late turn gets no more |
| That rank's other jobs then kept rivals waiting | They had no late turn, so they counted as moving | They no longer do |
| A replica refused nearly all work for good | Its leader's executor died while it turned work away, and the next announced only changes | It starts by clearing that |
| Another replica's stuck write made a healthy one refuse work | The waiting offloads were taken for a jam | They are not counted |
| With shared shards, a reload right after `stored` missed | The rank that was to publish had sent nothing, and its new link waited for a paused neighbour | A rank that sent slices publishes |
| Matches ended `node_unhealthy` in a flood | They waited behind granted slices | No turns for a late rank, and the reason is now `overloaded` |
| A match with a short deadline had no usable keys | It was cancelled if it had no id yet | Its vote waits for the id |
| On Valkey, one call's deadline failed another | Freeing its slots closed the link | The other batches go again, once |
| On Valkey, part of a stored prefix was not found | A run had gone on at its other home, and a server tells only of leading blocks | The walk asks again from the gap |

## Left open

Of 100,000 seeds at 2ffa5ec, 72 failed, and none by a wrong hit. With the next four fixes, 23 of those still fail, and one
of `busy` was not run again.

- 16 are completions of 2.0 s or more. Two of the three that we read wait for turns of a few bytes on a path of 20 ms.
- 6 are work that failed without a fault of its own.
- 1 (215050) is a link that was found dead 4 s after a cut had healed. News of a neighbour went into it as the cut began. The
  link's first probe was still open, so no other was sent, and that one then ended without a round trip. TCP's next retry was 11 s
  after the healing. A probe now lasts until such news is answered. A reload's receipt can still go unnoticed in the same way.

Known otherwise:

- A reader waits only 0.25 s for a verdict. On a full link with starved cores, one reload missed right after `stored`.
- An `if_absent` write that a plain one passes waits as briefly for that one's verdict, and then fails.
- An offload that has waited out a stuck rival has only 0.3 s for all the healthy ones after it. Promise 3 wins over promise 7.
- On links of 80 Mbit/s, 1 operation of about 30,000 ended `overloaded` without an overload. It seems that its claims waited
  behind its own rank's long reload.
- On Valkey a transfer keeps its slots for as long as its bytes move, whatever its deadline.

## Whose deadline

Each rank first kept only its own. On real machines ranks submit up to 23 ms apart (p99), so a rank that had voted
for part of a reload waited for the last submitter's deadline: 13 of 337 such reloads ended 20-29 ms late. Beside a rank
with no deadline it waited until the node was taken for silent. Now a rank whose deadline comes says so in its report, and
the leader tells all to vote. That costs one more message to each rank, and only when a deadline is reached. A late
submitter loses the rest of its time. For a reload that costs few hits, since the verdict was already bounded by the first rank's prefix.
