"""What `store=` accepts, and how much memory a process believes that it may take."""

import pytest

from kvpact.memory import available_bytes
from kvpact.store_option.locator import FixedStore, normalize_store, parse_store

MIB = 1 << 20


@pytest.mark.parametrize(
    "text",
    [
        *("store=a:1,b:1", "a:1;b:1", "a:1|b:1", "a:1:b:1", "'a:1'", '["a:1"]', "[a:1,b:1]"),
        *("", ",", "a", "a:", ":1", "a:65536", "a..b:1", "-a:1", "a/b:1", "$HOST:1", "{host}:1"),
        *("10.0.0.256:1", "10.0.0.1.7400:1", "[::1:1", "[::g]:1", "a" * 64 + ":1", "a\0:1"),
        *("tcp://a:1", "store=etcd://a:1/name", "redis://:hunter2@a:1", "me:hunter2@a:1"),
    ],
)
def test_what_cannot_be_a_store_is_refused_with_the_valid_forms(text):
    with pytest.raises(ValueError, match=r"HOST:PORT.*etcd://.*valkey://") as raised:
        parse_store(text)
    assert "hunter2" not in str(raised.value)


def test_a_store_has_one_spelling():
    nodes = ("10.0.0.7:7400", "[::1]:1", "[fe80::1%eth0]:2", "my_node-7.example.:7400")
    text = " My_Node-7.example.:07400, [::1]:1 ::1:1,[fe80::1%eth0]:2,10.0.0.7:7400,"
    assert parse_store(text) == parse_store(nodes) == FixedStore(nodes)
    for store in (text, "ETCD://b:1,a:1/name/", "valkey://me:p%40ss@b:1,a:1/0"):
        assert parse_store(normalize_store(store)) == parse_store(store)


@pytest.mark.parametrize(
    ("groups", "files", "expected_mib"),
    [
        ("0::/", {"memory.max": "max", "memory.current": MIB}, 1024),
        ("0::/", {"memory.max": 512 * MIB, "memory.current": 480 * MIB}, 32),
        ("0::/unseen", {"memory.max": 512 * MIB, "memory.current": 513 * MIB}, 0),
        (
            "0::/pod/app",
            {
                "pod/memory.max": 512 * MIB,
                "pod/memory.current": 500 * MIB,
                "pod/memory.stat": f"shmem {300 * MIB}\nactive_file {MIB}\ninactive_file {MIB}",
                "pod/app/memory.max": 256 * MIB,
                "pod/app/memory.current": 0,
            },
            14,
        ),
        (
            "4:memory:/app\n0::/",
            {"memory/app/memory.limit_in_bytes": 9 * MIB, "memory/app/memory.usage_in_bytes": MIB},
            8,
        ),
    ],
)
def test_free_memory_is_what_the_tightest_limit_leaves(tmp_path, groups, files, expected_mib):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    files |= {"proc/meminfo": "MemAvailable:  1048576 kB", "proc/self/cgroup": groups}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert available_bytes(tmp_path) == expected_mib * MIB
