"""`kvpact demo`: the main job, through a store pause and a rank crash."""

import argparse

from kvpact.cli.arguments import Subparsers, output

FAULTS = "3 pause node:1 for=3; 11 kill rank:0.5 for=1"
INTRODUCTION = """\
Two replicas of 8 ranks serve multi-turn chat: each request is matched against 3 store nodes,
reloads its stored prefix and offloads the rest. A node will pause for 3 s, then a rank will be
killed and started again. Every reloaded byte is verified, and the history is checked at the end.
"""


def add_parser(subparsers: Subparsers) -> None:
    about = "run a small cluster through a store pause and a rank crash, and check the history"
    parser = subparsers.add_parser("demo", help=about, description=about)
    parser.set_defaults(run=run)
    parser.add_argument("--history", type=output, metavar="FILE", help="save the history")


def run(args: argparse.Namespace) -> int:
    import msgspec

    from kvpact.cli.check import print_results
    from kvpact.harness.faults.schedule import read_schedule
    from kvpact.harness.history.file import save
    from kvpact.harness.options import fresh_name
    from kvpact.harness.plan import Plan
    from kvpact.harness.run import run
    from kvpact.harness.workloads import Chat

    plan = Plan(
        name=fresh_name(),
        workload=Chat(seed=1, blocks_per_s=100, request_blocks=12),
        replicas=2,
        replica_machines=1,
        ranks=8,
        slice_bytes=64 << 10,
        slots=160,
        seconds=24,
        store_nodes=3,
        placed_keys=True,
        ids="matches",
        capacity_bytes=128 << 20,
    )
    plan = msgspec.structs.replace(plan, faults=read_schedule(FAULTS, plan))
    print(INTRODUCTION)
    recorded = run(plan, lambda line: print(line, flush=True))
    if args.history:
        save(recorded, args.history)
    print()
    return print_results(recorded, as_json=False)
