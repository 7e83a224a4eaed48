"""What it costs a node and its callers when a whole fleet connects at once.

python benchmarks/handshakes.py [CONNECTIONS]
"""

import resource
import sys
import time

import psutil

from kvpact.harness.cluster import local_store
from kvpact.net.links import Link, Refusal
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import PURPOSE


def refused(refusal: Refusal) -> None:
    raise SystemExit(refusal.reason)


def connect(address: str, count: int) -> list[Link]:
    loop = Loop()
    network, opened = TcpNetwork(loop, Pump(loop, 1), b""), []
    for _ in range(count):
        network.dial(address, PURPOSE, b"", lambda link, _: opened.append(link), refused)
    while len(opened) < count:
        loop.flush()
        loop.run_once(1)
    return opened


def usage(process: psutil.Process) -> tuple[float, int]:
    return sum(process.cpu_times()[:2]), process.memory_info().rss


def main(count: int) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with local_store(capacity="1MiB") as store:
        (node,) = store.nodes
        sides = {"node": psutil.Process(node.process.pid), "callers": psutil.Process()}
        before, began_s = {name: usage(side) for name, side in sides.items()}, time.monotonic()
        links = connect(node.address, count)
        print(f"{len(links):,} connections in {time.monotonic() - began_s:.2f} s")
        for name, side in sides.items():
            cpu_s, grown = (now - then for now, then in zip(usage(side), before[name], strict=True))
            print(
                f"{name}: {cpu_s / count * 1e6:.0f} us of CPU and {grown / count:,.0f} bytes each"
            )


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1920)
