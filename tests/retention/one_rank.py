"""A replica of one rank, for any release. Each line of its input is a call, as JSON."""

import json
import sys

from kvpact import Executor, HostPool, Namespace

store, address = sys.argv[1:]
names = {"namespace": Namespace("one rank", "bfloat16"), "generation": "weights"}
with Executor(HostPool(8, 4096), store=store, rank=0, ranks=[address], **names) as executor:
    executor.wait_ready(60)
    for op_id, line in enumerate(sys.stdin):
        kind, keys, terms = json.loads(line)
        keys = list(map(bytes.fromhex, keys))
        if kind == "offload":
            call = executor.offload(op_id, keys, range(len(keys)), if_absent=True, **terms)
        else:
            call = getattr(executor, kind)(op_id, keys, **terms)
        done = call.result(60)
        said = [done.reasons[at] or verdict for at, verdict in enumerate(done.verdicts)]
        print(json.dumps([said, [key.hex() for key in done.keys]]), flush=True)
