"""The main job in small: chats replay on a store in etcd while everything happens to it."""

import json
import os
import random
import subprocess
import sys

import pytest

# It kept 4 cores 80% busy, and the time limits of promises 3 and 4 need CPU to spare.
pytestmark = [pytest.mark.slow, pytest.mark.etcd, pytest.mark.cores(6)]
FAULTS = """
     3 backup    node:0
     5 join      node:3
     8 kill      rank:0.1  for=1
    11 readdress node:1
    15 drain     node:2    for=8
    20 kill      etcd:0-2  for=9
    22 restart   node:3
    25 kill      leader:1  for=0.5
    32 restore   node:0
    36 partition node:1    for=2
    40 pause     node:3    for=2
    42 partition rank:1.2  for=2
"""


def write_chats(path, times_ms):
    """Each request goes on with any earlier chat, or opens one, so old blocks stay wanted."""
    rng, chats, blocks = random.Random(1), [], iter(range(4, 1 << 30))
    with path.open("w") as file:
        for at_ms in times_ms:
            if not chats or rng.random() < 0.3:
                chats.append([0, 1, 2, 3] * rng.randrange(2))
            chat = rng.choice(chats)
            chat += [next(blocks) for _ in range(rng.randint(1, 20))]
            print(json.dumps({"timestamp": at_ms, "hash_ids": chat}), file=file)


def replay(tmp_path, times_ms, faults, *options, env=None):
    """The report, and examples of each rule that was broken."""
    write_chats(tmp_path / "trace", times_ms)
    (tmp_path / "faults").write_text(faults)
    shape = "--json --etcd --replicas 2 --ranks 3 --slice-bytes 1KiB --capacity 64MiB"
    command = [sys.executable, "-m", "kvpact", "bench", *shape.split(), *options]
    for name in ("trace", "faults", "data-dir", "history", "log"):
        command += [f"--{name}", tmp_path / name]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, env=env).stdout)
    checks = report["checks"]
    return report, {
        rule: tally["examples"] for rule, tally in checks.items() if tally["violations"]
    }


@pytest.mark.timeout(240)
@pytest.mark.parametrize(
    ("keys", "machines"), [("--ids=matches", 3), ("--plain-keys", 3), ("--ids=matches", 1)]
)
def test_a_replay_keeps_every_promise(tmp_path, keys, machines):
    faults = FAULTS if machines > 1 else FAULTS.replace("rank:1.2", "rank:1.2 from=store")
    options = keys, f"--replica-machines={machines}"
    report, broken = replay(tmp_path, range(0, 60_000, 50), faults, *options)
    assert broken == {} and report["faults"] == 14
    assert min(report["checks"][rule]["checked"] for rule in ("other_write", "unreadable")) > 1000


# Each is planted in the nodes, by a `sitecustomize` module.
PLANTED = {
    "a giver hands nothing over": (
        "from kvpact.node.copy.shelf import Shelf; Shelf.scan = lambda *_: iter([[]])",
        "5 join node:3",
        "unmatched",
    ),
    "a node starts empty on its directory": (
        "import shutil; shutil.rmtree(sys.orig_argv[sys.orig_argv.index('--data-dir') + 1], True)",
        "5 restart node:0",
        "unmatched",
    ),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_loss_is_found(tmp_path, bug):
    """No request comes during the fault, or it would store the lost blocks again unjudged."""
    code, faults, rule = PLANTED[bug]
    times_ms = [*range(0, 4000, 50), *range(16_000, 19_000, 50)]
    (tmp_path / "sitecustomize.py").write_text(f"import sys\nif 'store' in sys.orig_argv: {code}\n")
    assert (
        rule
        in replay(tmp_path, times_ms, faults, env=os.environ | {"PYTHONPATH": str(tmp_path)})[1]
    )
