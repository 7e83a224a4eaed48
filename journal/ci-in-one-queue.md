# CI in one queue

## The problem

`.ci/run` took 49 minutes. Six stages ran in turn, each with 8 workers on 32 cores.

Unless it says otherwise, a figure is from a virtual machine with 32 cores that was shared with other work. When it was full, it lost 14-37% of its time to its host.

## What was tried

| Option | Result |
|---|---|
| xdist with 40 workers, each in its own network, five to a group of four cores | With the engines beside it, the load average passed 100, and 39 of the first 2,200 tests failed. Each worker also collects all 4,462 tests, and can be given no more cores for one of them |
| A fixed share of the cores for each stage | Not built. The engines need 4 minutes to install, and the shares would be wrong after every change of the tests |
| **Collect once, fork for each batch, and lend cores from one queue** | Chosen. All 3,564 quick tests of a72ce54 passed on one core each, even on that busy machine |

The queue is a small file under a lock, so five Python environments and the shell's jobs share it with no server. A job that waits for several cores lets no
shorter one pass, or it would never get them.

| Change | Gain by itself |
|---|---|
| Compiled modules are kept, although `PYTHONDONTWRITEBYTECODE` is set | An executor's imports take 0.16 s in place of 0.25 s, in each of thousands of processes. One run each |
| Engines are linked to `src/`, and `scripts/setup` does nothing twice | No stage rebuilds a C module under another, so all can run at once |
| One core a test | The quick tests hold 1,522 core-seconds, measured on four cores |

A table of durations only sets the order, and gives long, busy tests a second core. Tests that it does not know still run.

On the quiet machine, from a fresh clone with all installs, the whole run took 735 s. `scripts/test` took 86 s on 32 cores, and 793 s on two.

## What went wrong

- **Own cores did not protect the tests that judge time.** The bench reported submits that "computed" for 100-340 ms. We guessed that a full machine
  was the cause, and run those tests first, eight at a time on four cores each. With other work on the machine, 7 of them then failed so in one run, and 1 in the next. We also guessed at the host's
  faulting in fresh memory, but a probe that touched 6 GiB saw no gap of 10 ms, and nor did one that only spun or slept. The cause is not known.
- **Pytest's limit for hangs, 120 s, ended simulations that were making progress.** It is now 300 s. No test's own limit changed.
- **The benches of open bugs** held 2,534 core-seconds, beside the tests that judge time. They overload on purpose, and may fail. They now run later, on two cores each.
- **Sharing a core between two tests that mostly sleep** was not built. Tests use about a third of the cores that they hold, so it is the next thing to try.

## Tests that failed now and then

| Test | Cause |
|---|---|
| `test_a_verdict_that_was_lost_in_a_socket...` | It held the link once the node had *begun* to stage. With 16 or more of its keys on that node, the request is larger than the proxy's 64 KiB, and its second piece could be held. That was 1 run of 60 under load. With a slower proxy it was 6 of 12, and 0 of 12 when it waits for the slices. After the change to write-once blocks it failed once more, which 140 runs did not repeat |
| `test_a_wrong_secret_ends_the_server...`, on two cores | A real bug. vLLM stops a worker with a signal whose handler raises. That was raised inside the finalizer of the keeper's `Popen`, and swallowed, so the server never ended. A closed executor now leaves no finalizer, and the adapters close the pool too |
| `test_a_rank_whose_executor_dies_gets_the_exact_keys...[accepted]` | Its victim is a follower, which skips that step if the other two make the majority first |
