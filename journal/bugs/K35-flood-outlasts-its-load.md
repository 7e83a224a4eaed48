# K35: A flood outlasts its load

**Open.** One attempt failed.

**Found by** `kvpact drill full-link`.

**How it shows.** With `--replicas 2 --ranks 2 --slice-bytes 64KiB --link-rate 20MB`, work was normal again 4.9 s after a flood of three times the
capacity in one run, and within 2 s in the next. In both, reloads at the flood's start waited over 2 s. Goodput was 99%, and no promise was broken.

**Cause.** A job there takes a node 0.7 s, so a node sees two or three in each half second. That is too few to tell a flood from chance. A log of
the nodes showed their queues at the limit of 4 s after 1 s, and the flood recognised after 1.5 to 6.5 s. What was admitted meanwhile is served.

**Tried.** A node that is jammed, and has been offered 1.5 times its capacity over the last 1.5 s, took that for a flood and thinned its queue out.
On a modelled link with such jobs at random times, over 12 seeds:

| | Before | With the rule |
|---|---|---|
| Longest queue 5 s into a flood | 4.2 s | 4.2 s |
| And 8 s into it | 3.8 s | 1.5 s |
| Jobs shed in 30 s at 85% load | 20, in 3 seeds | 25, in 4 seeds |

It was not kept, since it sheds more where promise 7 lets nothing be shed. The start of a flood and a burst at 85% load are the same arrivals,
and one needs shedding and the other none. The last row also shows that such bursts can pass the limit of 4 s today.

**Test.** `tests/known_bugs/test_under_load.py`, expected to fail.
