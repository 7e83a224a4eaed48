"""`kvpact bench` over store links that lose packets, counting the nodes that it marks sick.

    unshare --net python benchmarks/lossy.py --loss 0.01 --slice-bytes 256KiB --rate 60

Other flags go to `kvpact bench`. It needs no netem: a TUN device swaps each packet's source and
destination, which leaves the checksums right, and drops some. So a call to FAR reaches NEAR.
"""

import argparse
import fcntl
import os
import random
import secrets
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from contextlib import ExitStack
from pathlib import Path

from kvpact.harness.cluster import LocalStore

NEAR, FAR = "192.0.2.1", "192.0.2.2"  # reserved for examples
DEVICE = "lossy"
FIRST_PORT = 7400
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
KVPACT = [sys.executable, "-m", "kvpact"]


def open_mirror(mtu):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), TUN_WITHOUT_HEADER))
    for command in (
        "link set lo up",
        f"address add {NEAR} peer {FAR} dev {DEVICE}",
        f"link set {DEVICE} mtu {mtu} txqueuelen 10000 up",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return device


def reflect(device, loss):
    while packet := os.read(device, 1 << 16):
        if packet[0] >> 4 == 4 and random.random() >= loss:
            os.write(device, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=0.01, help="each way")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--store-nodes", type=int, default=4)
    args, bench_flags = parser.parse_known_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("run it in a new network namespace: unshare --net python benchmarks/lossy.py")
    threading.Thread(target=reflect, args=(open_mirror(args.mtu), args.loss), daemon=True).start()
    os.environ["KVPACT_SECRET"] = secrets.token_hex()
    ports = range(FIRST_PORT, FIRST_PORT + args.store_nodes)
    with ExitStack() as stack:
        nodes = stack.enter_context(LocalStore())
        for port in ports:
            nodes.add_node("1GiB", "--advertise", f"{FAR}:{port}", address=f"{NEAR}:{port}")
        nodes.start()
        log = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "log"
        store = ",".join(f"{FAR}:{port}" for port in ports)
        subprocess.run([*KVPACT, "bench", "--store", store, "--log", log, *bench_flags])
        sick = [line for line in log.read_text().splitlines() if " is sick " in line]
    print(*sick, f"a node was marked sick {len(sick)} times", sep="\n")


if __name__ == "__main__":
    main()
