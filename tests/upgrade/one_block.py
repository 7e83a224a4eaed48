"""A replica of one rank that any release can run. Each line of its input is a call on one block.

python one_block.py STORE ADDRESS
"""

import json
import sys

from kvpact import Executor, HostPool, Namespace

NAMES = {"namespace": Namespace("upgrade", "bfloat16"), "generation": "weights"}


def main(store, address):
    pool = HostPool(1, 4096)
    with Executor(pool, store=store, rank=0, ranks=[address], **NAMES) as rank:
        rank.wait_ready(90)
        for number, line in enumerate(sys.stdin):
            kind, name, key, terms = json.loads(line)
            content = name.encode().ljust(pool.slice_bytes)
            pool[0][:] = content if kind == "offload" else bytes(pool.slice_bytes)
            slots = [[0]] * (kind in ("offload", "reload"))
            done = getattr(rank, kind)(number, [bytes.fromhex(key)], *slots, **terms).result(60)
            said = done.reasons[0] or done.verdicts[0]
            if kind == "reload" and done.ok[0] and pool[0] != content:
                said = "wrong"
            given = done.keys[0] if kind == "match" else done.exact_keys[0]
            print(json.dumps([said, given and given.hex()]), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
