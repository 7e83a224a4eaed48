"""A real node's disk tier.

    python -m benchmarks.disk.speed moves --block-bytes 32KiB [--dir DIR]
    python -m benchmarks.disk.speed start [--drives 8] [--terabytes 12]

`moves` writes blocks as fast as the drive takes them, and reloads them through a memory of an
eighth of their size. `start` times a node on sparse drives that have summaries, but no slices.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections import deque
from itertools import cycle
from pathlib import Path

import psutil

from benchmarks.calls import Rig, ended
from kvpact.node.disk import layout
from kvpact.node.disk.file import NAME, DriveFile
from kvpact.node.disk.layout import SECTOR_BYTES, Entry, Region, Wear
from kvpact.sizes import parse_size

TOTAL_BYTES, CALL_BYTES, DEPTH = 4 << 30, 32 << 20, 3
LARGE_BLOCK_BYTES = 16_000_000


def fio_gb_per_s(path, block_bytes, seconds):
    command = f"fio --name=read --filename={path} --readonly --size={TOTAL_BYTES} --direct=1"
    command += f" --runtime={seconds} --time_based --rw=randread --bs={block_bytes} --numjobs=8"
    output = subprocess.check_output(
        [*command.split(), "--group_reporting", "--output-format=json"]
    )
    return json.loads(output)["jobs"][0]["read"]["bw_bytes"] / 1e9


def moves(args, folder):
    count, calls = CALL_BYTES // args.block_bytes, []
    flags = [
        "--disk",
        folder,
        "--disk-capacity",
        str(2 * TOTAL_BYTES),
        "--disk-writes",
        "unlimited",
    ]
    with Rig(argparse.Namespace(ranks=1), 1, str(TOTAL_BYTES // 8), flags) as rig:
        ranks = rig.replica((1 + DEPTH) * count, args.block_bytes)
        for slot in range(count):
            rig.pools[0][slot][:] = random.randbytes(args.block_bytes)
        began_s = time.monotonic()
        while (written := rig.stats(0).disk_blocks) < TOTAL_BYTES // args.block_bytes:
            assert not rig.stats(0).disk_skipped
            while len(calls) < min(written // count + 8, TOTAL_BYTES // CALL_BYTES):
                calls.append(rig.store(ranks, count)[1])
        figures = {"write_gb_per_s": TOTAL_BYTES / (time.monotonic() - began_s) / 1e9}
        time.sleep(2)
        node, under_way = psutil.Process(rig.nodes[0].pid), deque()
        cpu_s, began_s = sum(node.cpu_times()[:2]), time.monotonic()
        for turn, keys in enumerate(cycle(calls)):
            first = (1 + turn % DEPTH) * count
            if time.monotonic() < began_s + args.seconds:
                under_way.append(rig.submit(ranks, "reload", keys, range(first, first + count)))
            elif not under_way:
                break
            if turn >= DEPTH - 1:
                assert all(ended(under_way.popleft()).ok)
        took_s, stats = time.monotonic() - began_s, rig.stats(0)
        assert all(rig.pools[0][slot] == rig.pools[0][count + slot] for slot in range(count))
        read_gb = stats.disk_hits * args.block_bytes / 1e9
        figures |= {
            "gb_per_s": read_gb / took_s,
            "reads_a_hit": stats.disk_bytes_read / read_gb / 1e9,
        }
        figures["node_cpu_s_per_gb"] = (sum(node.cpu_times()[:2]) - cpu_s) / read_gb
    return figures | {"fio_gb_per_s": fio_gb_per_s(folder / NAME, args.block_bytes, args.seconds)}


def fill_with_summaries(folder, capacity_bytes):
    label = layout.new_label(bytes(16), 1, capacity_bytes)
    entry = Entry(b"", 1, bytes(16), bytes(16), LARGE_BLOCK_BYTES, 8)
    starts = range(0, label.cell_bytes - entry.footprint, entry.footprint)
    with DriveFile(folder) as drive, (folder / NAME).open("r+b") as file:
        drive.read_log()
        drive.mend_log()
        file.truncate(label.capacity_bytes)
        os.pwrite(file.fileno(), layout.pack_label(label), 0)
        for cell in range(label.cells):
            rows = [Entry(os.urandom(16), *entry[1:-1], at // SECTOR_BYTES) for at in starts]
            region, summary = Region(1 + cell, cell, cell + 1), layout.summary_of(rows)
            header = layout.pack_header(label, region, summary, 0, Wear())
            os.pwrite(file.fileno(), summary, label.cell_at(cell + 1) - len(summary))
            os.pwrite(file.fileno(), header, label.header_at(cell))
        drive.sync()  # which also empties the page cache


def start(args, folder):
    capacity_bytes = int(args.terabytes * 1e12 / args.drives)
    flags = ["--disk-capacity", str(capacity_bytes)]
    for number in range(args.drives):
        fill_with_summaries(folder / str(number), capacity_bytes)
        flags += ["--disk", folder / str(number)]
    with Rig(args, 1, "1MiB") as rig:
        bare_bytes = psutil.Process(rig.nodes[0].pid).memory_info().rss
    began_s, answers_s = time.monotonic(), []
    with Rig(args, 1, "1MiB", flags) as rig:
        figures = {"listening_s": (asked_s := time.monotonic()) - began_s}
        while (stats := rig.stats(0)).drives_well < args.drives:
            answers_s.append(time.monotonic() - asked_s)
            asked_s = time.monotonic()
        figures |= {"indexed_s": time.monotonic() - began_s, "blocks": stats.disk_blocks}
        more_bytes = psutil.Process(rig.nodes[0].pid).memory_info().rss - bare_bytes
    slowest = {"slowest_handshake_and_answer_s": max(answers_s, default=0)}
    return figures | slowest | {"mb_a_tb": more_bytes / 1e6 / args.terabytes}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["moves", "start"])
    parser.add_argument("--dir", help="on the drive; default: the temporary one")
    parser.add_argument("--block-bytes", type=parse_size, default=2 << 20, help="a power of two")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--drives", type=int, default=8)
    parser.add_argument("--terabytes", type=float, default=12)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as temporary:
        measured = {"moves": moves, "start": start}[options.measure](options, Path(temporary))
    print(json.dumps({name: round(figure, 3) for name, figure in measured.items()}))
