"""A run of benchmarks/fleet_runs.py on this machine, with network namespaces as the machines.

    python -m benchmarks.fleet_rehearsal small chats lost-rack FOLDER [OPTIONS OF BENCH]

Each machine runs the command that a real one would, and benchmarks/fleet.py checks their shrunk
histories. Exits with 2 if their whole histories give other figures or break other rules, and
otherwise as that check does.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

from msgspec.structs import asdict, replace

from benchmarks.fleet_runs import LOSSY, add_run_arguments, bench_options, plan_of
from kvpact.harness.checks import check_history
from kvpact.harness.cluster.network import Link, Switch, enter_private_network
from kvpact.harness.cluster.process import Context
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.history.file import load_all
from kvpact.harness.report.figures import summarize

UNCAPPED = Link(10e9)
# A shrunk history counts checks by stretches, and its ideal cache evicts a stretch at a time.
COUNTED_OTHERWISE = ("checks", "violations", "ideal_hit_ratio")


def results(folder):
    history = load_all([folder])
    findings, outcomes = check_history(history)
    figures = asdict(summarize(history, outcomes, findings))
    broken = {rule for rule, tally in findings.rules.items() if tally.violations}
    return {name: x for name, x in figures.items() if name not in COUNTED_OTHERWISE} | {
        "broken": broken
    }


def play(args, more):
    start_s, hosts = round(time.time() + args.lead_s), {}
    counts = {"etcd": 1, "store": args.store_hosts, "rank": args.rank_hosts}
    common = [args.size, args.load, args.event]
    plan = plan_of([*bench_options(*common), *more], counts)
    link = plan.node_link or UNCAPPED
    link = replace(link, bytes_per_s=link.bytes_per_s * plan.store_nodes / args.store_hosts)
    with contextlib.ExitStack() as stack:
        switch = Switch(stack, Context())
        for role, count in counts.items():
            own = link if role == "store" else UNCAPPED
            hosts[role] = [switch.add_host(own) for _ in range(count)]
            common += [f"--{role}-machines", ",".join(host.address for host in hosts[role])]
        for host in (host for group in hosts.values() for host in group):
            keep, out = (args.folder / name / host.address for name in ("kept", "collected"))
            command = [sys.executable, "-m", "benchmarks.fleet_runs", *common, *more]
            command += ["--machine", host.address, f"--start-at={start_s}"]
            command += ["--keep", keep, "--out", out]
            env = os.environ | {"XDG_CACHE_HOME": str(keep.absolute())}
            stack.enter_context(subprocess.Popen(host.entrance + command, env=env))
        if args.event == "lossy-rack":
            faults = read_schedule(LOSSY, plan)
            lossy = replace(link, loss=float(faults[0].options["loss"]))
            for at_s, shape in (faults[0].at_s, lossy), (faults[0].until_s, link):
                time.sleep(max(0, start_s + at_s - time.time()))
                for index in {f.index * args.store_hosts // plan.store_nodes for f in faults}:
                    hosts["store"][index].reshape(shape)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_run_arguments(parser)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--store-hosts", type=int, default=12, help="a multiple of the racks")
    parser.add_argument("--rank-hosts", type=int, default=3)
    parser.add_argument("--lead-s", type=float, default=25, help="for all processes to start")
    args, more = parser.parse_known_args()
    enter_private_network()
    args.folder.mkdir(parents=True)
    play(args, more)
    check = [sys.executable, "-m", "benchmarks.fleet", args.folder / "collected"]
    code = subprocess.run(check + ["--faults", LOSSY] * (args.event == "lossy-rack")).returncode
    whole, shrunk = results(args.folder / "kept"), results(args.folder / "collected")
    differing = [name for name in whole if whole[name] != shrunk[name]]
    print(f"the whole histories differ in: {', '.join(differing) or 'nothing'}")
    return 2 if differing else code


if __name__ == "__main__":
    sys.exit(main())
