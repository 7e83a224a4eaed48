"""What a node tells a supervisor, and what its pod makes of being stopped."""

import http.client
import re
from contextlib import closing

import pytest
from cluster import eventually

from kvpact.cli import main
from kvpact.cli.pod import is_scaled_away

OK = 200, "ok\n"


def prober(node):
    """For a node that has just started with --metrics."""
    address = re.search(r"http://(.*)/", node.process.stdout.readline().decode())[1]

    def probe(path):
        with closing(http.client.HTTPConnection(address, timeout=10)) as connection:
            connection.request("GET", f"/{path}")
            return (reply := connection.getresponse()).status, reply.read().decode()

    return probe


def test_a_node_of_a_fixed_list_is_ready_once_it_listens(cluster):
    probe = prober(cluster.node("1MiB", "--metrics", "0"))
    assert probe("livez") == probe("healthz") == probe("readyz") == probe("readyz/?verbose") == OK
    assert "kvpact_node_serving" in probe("metrics")[1]


@pytest.mark.etcd
@pytest.mark.slow
def test_a_node_is_ready_while_ranks_can_find_it_and_alive_whatever_etcd_does(cluster, tmp_path):
    def restart():
        node.kill()
        node.start()
        return prober(node)

    def is_unready(reason):
        status, text = probe("readyz")
        return status == 503 and reason in text and probe("livez") == OK

    etcd = cluster.add_etcd([cluster.address()], tmp_path)
    member, admin = etcd.members[0], etcd.admin()
    node = cluster.node("1MiB", "--metrics", "0", "--join", etcd.url, "--data-dir", tmp_path / "n")
    probe = prober(node)
    assert is_unready("awaits the map")
    member.start()
    eventually(lambda: probe("readyz") == OK, 30)

    member.kill()
    eventually(lambda: node.stats().obstacle)
    assert probe("readyz") == probe("livez") == OK
    node.move_to(cluster.address())
    probe = restart()
    eventually(lambda: is_unready(f"the map lacks it at {node.address}"))
    member.start()
    eventually(lambda: probe("readyz") == OK, 30)

    heir = cluster.node("1MiB", "--join", etcd.url)
    admin.wait_even(2, 30)
    admin.start_drain(node.address)
    heir.pause()
    eventually(lambda: is_unready("being drained"))
    heir.resume()
    assert node.process.wait(30) == 0
    probe = restart()
    eventually(lambda: is_unready("drain --undo"))


@pytest.mark.parametrize(
    ("spec", "leavers"),
    [
        ({"replicas": 4}, []),
        ({"replicas": 2}, [2, 3]),
        ({"replicas": 0}, []),
        ({"replicas": 2, "ordinals": {"start": 1}}, [0, 3]),
    ],
)
def test_only_a_pod_that_is_not_wanted_any_more_is_drained(spec, leavers):
    assert [number for number in range(4) if is_scaled_away(number, spec)] == leavers


def test_a_pods_hook_says_what_it_lacks(cluster, tmp_path, capsys):
    nowhere = cluster.address()
    flags = "--api", nowhere, "--account", str(tmp_path), "--store", f"etcd://{nowhere}/a"
    for pod, cause in (("kvpact", "no pod of a StatefulSet"), ("kvpact-1", "token")):
        assert main(["pod", "leave", *flags, "cache", pod, nowhere]) == 2
        assert cause in capsys.readouterr().err
