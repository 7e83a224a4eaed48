"""The main job in small: chats replay on a store in etcd while everything happens to it."""

import json
import random
import subprocess
import sys

import pytest

SECONDS = 60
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


def write_chats(path):
    """Each request goes on with any earlier chat, or opens one, so old blocks stay wanted."""
    rng, chats, blocks = random.Random(1), [], iter(range(4, 1 << 30))
    with path.open("w") as file:
        for at_ms in range(0, 1000 * SECONDS, 50):
            if not chats or rng.random() < 0.3:
                chats.append([0, 1, 2, 3] * rng.randrange(2))
            chat = rng.choice(chats)
            chat += [next(blocks) for _ in range(rng.randint(1, 20))]
            print(json.dumps({"timestamp": at_ms, "hash_ids": chat}), file=file)


@pytest.mark.slow
@pytest.mark.etcd
@pytest.mark.cores(3)
@pytest.mark.timeout(240)
@pytest.mark.parametrize("keys", ["--ids=matches", "--plain-keys"])
def test_a_replay_keeps_every_promise(tmp_path, keys):
    write_chats(tmp_path / "trace")
    (tmp_path / "faults").write_text(FAULTS)
    options = "--json --etcd --replicas 2 --ranks 3 --slice-bytes 1KiB --capacity 64MiB"
    command = [sys.executable, "-m", "kvpact", "bench", keys, *options.split()]
    for name in ("trace", "faults", "data-dir", "history", "log"):
        command += [f"--{name}", tmp_path / name]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    checks = report["checks"]
    assert {rule: tally["examples"] for rule, tally in checks.items() if tally["violations"]} == {}
    assert report["faults"] == 14
    assert min(checks[rule]["checked"] for rule in ("other_write", "unreadable")) > 1000
