"""How far slices shrink, and how fast one core codes them, checksums included.

    python -m benchmarks.codec [FILE...]

Without files it takes the contents of `kvpact bench`. `benchmarks/real_caches.py` writes real ones.
The slices go round a pool that is larger than the processor's caches.
"""

import argparse
import time
from array import array
from pathlib import Path

from kvpact.harness.load.contents import DTYPES, draw_contents
from kvpact.net._pump import decode, encode, number_type, use_coder
from kvpact.sizes import parse_size

POOL_BYTES, FRAME_BYTES, ROUNDS = 256 << 20, 1 << 20, 5


def best_rate(call, frames, size):
    """In GB/s of this thread's own time."""
    times_s = []
    for _ in range(ROUNDS):
        start_s = time.thread_time()
        for frame in frames:
            call(*frame)
        times_s.append(time.thread_time() - start_s)
    return size / min(times_s) / 1e9


def measure(data, slice_bytes):
    count = max(FRAME_BYTES // slice_bytes, 1)
    step, data = count * slice_bytes, data[: len(data) // slice_bytes * slice_bytes]
    size = POOL_BYTES // step * step
    pool = memoryview(bytearray((data * (size // len(data) + 1))[:size]))
    target, sums, frames = memoryview(bytearray(size)), array("Q", [0] * count), []
    for where in ([(start, step)] for start in range(0, size, step)):
        kind = number_type(pool, where, slice_bytes)
        sizes, coded = encode(pool, where, slice_bytes, sums, kind)
        frames.append((where, kind, array("I", sizes), coded))
    calls = (
        lambda where, *_: number_type(pool, where, slice_bytes),
        lambda where, kind, *_: encode(pool, where, slice_bytes, sums, kind),
        lambda where, _, sizes, coded: decode(target, where, slice_bytes, sums, sizes, coded),
    )
    rates = [best_rate(call, frames, size) for call in calls]
    assert target.obj == pool.obj
    return size / sum(len(frame[3]) for frame in frames), *rates


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--slice-bytes", type=parse_size, default=640 << 10)
    parser.add_argument("--coder", choices=["avx512", "avx2", "portable"])
    arguments = parser.parse_args()
    if not (coder := use_coder(arguments.coder)):
        parser.error("this processor cannot run that coder")
    print(f"{coder:40} ratio; GB/s to sample, encode and decode")
    for source in arguments.files or DTYPES:
        data = source.read_bytes() if arguments.files else draw_contents(source, 32 << 20, 0)
        figures = measure(data, arguments.slice_bytes)
        print("{:40} {:.3f} {:7.0f} {:5.1f} {:5.1f}".format(Path(source).name, *figures))


if __name__ == "__main__":
    main()
