# A CI that fails only for a reason

## The problem

CI failed three runs in a row. Twice a new test had failed by chance, and the third time the end of the output named no test.
A review found that nothing ran a new test twice, that 224 tests which judge time ran while three engines were installed, that
the engines' 400 packages were not pinned, and that six expected failures depended on a sleep or on a quiet machine.

## What was chosen

| Change | Why this way |
|---|---|
| All installs end before any stage begins | It is one barrier. A third phase for the tests that judge time was estimated at 27 minutes in all, and was not built |
| The run ends with the failures | `tests/parallel/summary.py` reads the logs, and needs no install. The plugin prints each error line at once, since pytest's own summary is cut to the terminal's width and is missing if the run is stopped |
| Stalls are measured by a probe on each core | See below |
| `open_bug` and `promised` | Only the one broken promise counts as the bug. Before, any `assert` of the scene did, and in four tests any crash |
| Pins from `pip freeze` | A new install from the pins gave the same versions in all three engines |

## Stalls

Repeating a failed call would hide a bug that shows one time in two. The run queue's delay in `/proc/PID/schedstat` was
not used: it leaves out the time that a host takes from a process which sleeps. `/proc/stat` has the stolen time, but not how it
was spread, nor a core that other processes crowd. A probe sees both, and nothing that kvpact does wrong can delay it.
It does not see a process that waits for its disk, or one that has a lower priority than the test. Those failures still count.

The limit is 0.8 s, the shortest silence that kvpact takes for a fault. A stall that ended before the call began excuses nothing,
although its node may still be out of use.

## What the planted failures showed

- With `-q`, micromamba fails without a word. The summary named the install, and had no lines to show. The flag is gone.
- The demo prints nine promises after a broken one, which pushed it out of the last lines. The stage now repeats it.

## Expected failures that are still not strict

K27 and K31 became strict. K31's tests now submit for a second of CPU, in which the kernel surely takes a shared core away.
The runs under real load (K18, K25, K30, K35, K36, K37, K39, K208, K320, K405), K15's random eviction and K606's paused executor show their bugs only
by chance. The simulated runs of K29 and K39 repeat exactly, but any change of the code draws them anew, and their margins are thin: 2.06 and 2.07 s against 2,
and a load of 1.20 against 1.1 in one of two runs.

K31's tests were strict for an hour. They passed 21 crowded runs and one whole CI, and in the second whole CI one form never lost its core in a second of submits. When the kernel takes a core away is chance, so they are not strict.
