# What a submit does: garbage collection, long calls and overload

All figures are from a busy machine, with Python 3.11.

## No collection inside a call

A submit allocates a few objects that the collector tracks, so now and then it crossed the threshold and paid for a
collection of the whole program's garbage: up to 6 ms. In 20,000 rounds of a lookup and a poll, all 114 collections
started inside a call.

| Option | |
|---|---|
| Allocate nothing that is tracked | A poll returns a list, and even a `with` block allocates. Dropped on paper |
| Free spare objects on entry to lower the count, and make them again on exit | Invisible, but the count stops at 0, so it fails for low thresholds and large polls. Dropped on paper |
| `gc.disable()` for the call | Another thread's own `gc.disable()` in that time would be undone without a trace |
| Change the interpreter's count | Needs its private headers, and a build for each Python |
| **Raise the first threshold for the call, from C** | 0 of 114 inside. Whatever another thread sets stands |

It is not wholly invisible: a thread that reads the thresholds during a call sees the raised one. If it puts that back
later, the next call repairs it. From Python 3.12 a collection that the caller's own allocations made due can start as
the method is entered, before its first line.

## 4,096 keys

Packing made two passes over keys that are seldom in a cache. It now makes one, with prefetching. Medians of 40 calls
with 64-byte hashes, in microseconds of CPU, one run each:

| | Before | After |
|---|---|---|
| Match | 386 | 275 |
| Offload of placed keys | 359 | 289 |
| Reload of placed keys, with a label | 482 | 376 |

With 32-byte hashes the gain was within the noise: 262, 318 and 404 became 256, 279 and 378. Packing takes 60 when the
keys are in a cache, and 180 when they are not. We guessed that page faults were the rest, and counted none. What is
left is memory traffic: 660 KB of placed keys are read, and 256 KB are copied four times on the way to the ring.

## Which requests are turned away

The share was drawn from the low 16 bits of the id, so ids such as `step << 16` were all refused, and a chat was
refused at random turns.

| Drawn from | |
|---|---|
| The first block | All chats behind one prompt share a fate |
| A block at a fixed depth | Prompts have any length, and young chats do not reach it |
| The last block of the chat's first turn | Needs every turn to come to one replica, and ranks that never restart |
| **The first block that under 16 of the last 256 chains have** | Ranks that have seen other requests still choose alike, unless a block is near that limit |

Only the last was built. With 8 ranks on three cores at three times their capacity, hits a second were 79% of those
without overload when drawn from the id, and 128% this way: one run each. A chat that has not yet passed one of the
positions beyond its prompt is drawn by its id, and has little of its own to lose.
