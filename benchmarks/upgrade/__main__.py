"""Rolls a store from the previous release to this one, under replicas of both.

    scripts/install-previous && python -m benchmarks.upgrade

It prints each replica's hit ratio during the roll, as a share of that in the calm before.
"""

import argparse
import json
import time

from .rig import LAST, NEW, Fleet

CALM_S = 15


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--gap", type=float, default=5, help="seconds between two restarts")
    parser.add_argument("--fixed-list", action="store_true", help="in place of etcd")
    parser.add_argument("--expire-s", type=float, help="of all offloads")
    args = parser.parse_args()
    terms = {"expire_s": args.expire_s}
    with Fleet() as fleet:
        fleet.found(args.nodes, in_etcd=not args.fixed_list)
        replicas = {"old": fleet.chats(LAST, "old", terms), "new": fleet.chats(NEW, "new", terms)}

        def counts():
            return {name: chats.counts() for name, chats in replicas.items()}

        for chats in replicas.values():
            chats.serve(300)
        warm = counts()
        time.sleep(CALM_S)
        calm = counts()
        for node in fleet.nodes:
            fleet.restart(node, NEW)
            time.sleep(args.gap)
        fleet.command("upgrade").check_returncode()
        for name, end in counts().items():
            before, during = calm[name] - warm[name], end - calm[name]
            share = during["hit"] / during["wanted"] / (before["hit"] / before["wanted"])
            faults = {fault: end[fault] for fault in ("wrong", "lost", "disagreed")}
            print(json.dumps({"replica": name, "share_of_calm": round(share, 3), **faults}))


if __name__ == "__main__":
    main()
