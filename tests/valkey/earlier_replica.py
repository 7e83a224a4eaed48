"""A replica of an earlier release, with one rank. That release's own Python runs this file."""

import pickle
import subprocess
import sys
from types import SimpleNamespace

from kvpact import Executor, HostPool, Namespace


class EarlierReplica:
    """It has the identity of `cluster.replica(1)`, and a machine of its own."""

    def __init__(self, python, store, address, cache):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command, environment = [python, __file__, store, address], {"XDG_CACHE_HOME": str(cache)}
        self._process = subprocess.Popen(command, env=environment, **pipes)

    def run(self, kind, *arguments, **options):
        pickle.dump((kind, arguments, options), self._process.stdin)
        self._process.stdin.flush()
        return pickle.load(self._process.stdout)

    def close(self):
        if self._process.returncode is None:
            self._process.communicate(timeout=90)


def serve(store, address):
    options = {"namespace": Namespace("test-model", "bfloat16"), "generation": "g1"}
    with Executor(HostPool(16, 4096), store=store, rank=0, ranks=[address], **options) as executor:
        executor.wait_ready(60)
        op_id = 0
        while sys.stdin.buffer.peek(1):
            (kind, arguments, terms), op_id = pickle.load(sys.stdin.buffer), op_id + 1
            done = getattr(executor, kind)(op_id, *arguments, **terms).result(60)
            facts = {name: getattr(done, name) for name in ("ok", "keys", "exact_keys")}
            facts["verdicts"] = tuple(map(str, done.verdicts))
            facts["reasons"] = tuple(why and str(why) for why in done.reasons)
            pickle.dump(SimpleNamespace(**facts), sys.stdout.buffer)
            sys.stdout.flush()


if __name__ == "__main__":
    serve(*sys.argv[1:])
