"""`kvpact up`: a local store cluster, until Ctrl-C."""

import argparse
import contextlib
import time
from pathlib import Path

from kvpact.cli.arguments import Subparsers, count, named, say, size
from kvpact.harness.errors import HarnessError

POLL_GAP_S = 0.2


def add_parser(subparsers: Subparsers) -> None:
    about = "run a local store cluster until Ctrl-C"
    parser = subparsers.add_parser("up", help=about, description=about)
    parser.set_defaults(run=run)
    add = parser.add_argument
    add("--store-nodes", "--nodes", type=count(1, 1024), default=4, metavar="N", help="default 4")
    add("--capacity", type=size, default=1 << 30, metavar="SIZE", help="of a node; default 1GiB")
    add("--first-port", type=count(0, 64_000), default=7400, help="default 7400; 0: any free ones")
    add("--data-dir", type=named, metavar="DIR", help="keep blocks here across restarts")
    add("--etcd", action="store_true", help="start etcd too, so that nodes can join and drain")


def run(args: argparse.Namespace) -> int:
    from kvpact.harness.cluster import Context, local_store
    from kvpact.harness.run import signals_as_interrupts

    starting = local_store(
        args.store_nodes,
        args.capacity,
        etcd_members=int(args.etcd),
        first_port=args.first_port,
        data_dir=Path(args.data_dir).expanduser() if args.data_dir else None,
        context=Context(on_crash=say),
    )
    with contextlib.suppress(KeyboardInterrupt), signals_as_interrupts(), starting as store:
        print(f"store={store.url}", flush=True)
        say(f"{len(store.nodes)} nodes are serving; Ctrl-C stops them")
        say(f"to watch them: kvpact status --watch --store {store.url}")
        while any(process.alive for process in store.processes):
            time.sleep(POLL_GAP_S)
            for process in store.processes:
                process.poll()
        raise HarnessError("every node has ended")
    return 0
