"""What it costs the load generator to make a slice unique and to verify it, three ways."""

import time

import numpy as np

from kvpact.harness.load.slices import Slices

BATCH = 16


def measure(size):
    slots = max(BATCH, (256 << 20) // size // BATCH * BATCH)
    memory = memoryview(bytearray(slots * size))
    slices = Slices(memory, slots, size, rank=0)
    words = np.frombuffer(memory, np.int64).reshape(slots, -1)
    tape = words[0].copy()

    def generated(batch):
        for slot in batch:
            words[slot] = np.random.SFC64(slot).random_raw(size // 8)
        for slot in batch:
            assert (
                words[slot].view(np.uint64) == np.random.SFC64(slot).random_raw(size // 8)
            ).all()

    def xored(batch):
        for slot in batch:
            np.bitwise_xor(tape, slot, out=words[slot])
        for slot in batch:
            assert ((words[slot] ^ tape) == slot).all()

    def stamped(batch):
        slices.stamp(batch, batch, 0, 0)
        assert all(slices.verify(batch, batch))

    for way in (stamped, xored, generated):
        began = time.thread_time()
        for first in range(0, slots, BATCH):
            way(range(first, first + BATCH))
        print(
            f"{size:8} bytes, {way.__name__:9} {(time.thread_time() - began) / slots * 1e6:7.1f} us"
        )


if __name__ == "__main__":
    measure(4 << 10)
    measure(2 << 20)
