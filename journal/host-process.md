# What a process inherits, and output that nobody reads

## The problem

Three finds had one root: kvpact trusted the state that its starter left it.

- **K395.** With stderr closed, the pool's memfd became descriptor 2. A library's warning was written into slot 0, and
  stored with a good checksum.
- **K397.** With a full pipe as stderr, one log line froze a node or an executor for good.
- **K398.** While it was frozen, another thread told Prometheus that it served.

So we listed all that a process inherits, wrote a test for each item, and ran them on a72ce54.

| Inherited | On a72ce54 | Now |
|---|---|---|
| A closed stdout or stderr | The rank's test fails. A node puts its own sockets and files there | `/dev/null` takes its place first |
| An engine's own file as stdout or stderr | Taken as a pool | Refused |
| SIGCHLD ignored | The keeper cannot wait for its executor, and dies with it | Reset in our processes. In the rank, an unknown status counts as a kill |
| Signals blocked | A node cannot be stopped with SIGTERM | Unblocked |
| SIGUSR1 or SIGUSR2 to a whole job | The executor dies | Ignored |
| A umask of 0, or of 777 | Parent folders that all can write, or files that their owner cannot read | 077 |
| A low soft limit on descriptors | Only nodes raised it | Executors and couriers do too |
| A limit on the size of files | SIGXFSZ, or "File too large" | An error that names `ulimit -f` |
| A working directory that is gone, with a relative `sys.path` | The executor cannot start | Paths are made absolute |
| A later change of directory or environment | A successor differs from the first executor | Both are noted when the rank opens |
| A terminal with `tostop` | The executor, a background group, stops at its first line | Its writing thread blocks SIGTTOU |

We expected trouble from a closed stdin alone, a default SIGPIPE, a default timeout on sockets, a stack of 512 KiB and descriptors
above 1,024. Those tests pass on a72ce54 too.

## Closed streams

| Option | Why not |
|---|---|
| Move each new descriptor above 2 | Every `socket`, `pipe`, `epoll` and `mmap` would have to, for ever. And it holds the low number for a moment |
| Fill the gaps while we open things, and then close them again | Another thread may have put its own file there meanwhile |
| Fill them at import | The host may close a stream later, and an import should change nothing |
| **Fill them before each step that makes descriptors, and leave them** | Chosen. It costs two system calls |

## Output

| Option | Why not |
|---|---|
| O_NONBLOCK on stderr | The flag belongs to a description that the engine shares, whose own writes would then fail |
| Open `/proc/self/fd/2` anew, without blocking | Not possible for journald's socket, and a file on a stalled disk blocks anyway |
| `poll` before each write | Another writer can fill the pipe in between. It is only the fallback for a process that can have no thread |
| `logging.QueueHandler` | Warnings and tracebacks go round it, and its listener does not survive the keeper's fork |
| **Replace `sys.stderr` with a bounded queue and a thread** | Chosen |

The cost: a line arrives a moment after its event, and SIGKILL can lose the last ones. One test that read a log at once had to
wait for it. An orderly end waits up to 0.5 s for each stream.

The first version reported dropped lines only if the queue was empty after a line. At an exit, the marker that the process waits for
is last in the queue, so the count was never written. The seeded test found that.

## Stuck loops

The scrape's thread now looks at when the loop last turned, in nodes and in executors, which had the same fault. Answering scrapes
on the loop itself would be right by construction, but lets a slow scraper cost the data path time. A stall that is still going on is
added to `stalled_seconds_total`. The collector never lets that counter fall, since Prometheus would count the whole total anew.
