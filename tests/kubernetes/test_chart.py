"""The Helm chart, on a real control plane. Needs root, and scripts/install-kubernetes."""

import ctypes
import json
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster, eventually
from kubernetes.control_plane import CHART, HOST, NAMESPACE, RELEASE, ControlPlane, tool
from kubernetes.kubelet import Kubelet
from membership.blocks import COUNT, Chain, store_all

from kvpact.cli import main
from kvpact.protocol.version import RELEASE as VERSION

RACKS, LABEL = {"a": "007", "b": "1e3", "c": "true"}, "example.com/rack"  # by machine
VALUES = {
    "image": "kvpact:test",
    "store": "etcd://etcd:2379/prod",
    "secret": {"value": "a 'secret' of $(POD) the tests"},
    "trustedNetwork": True,
    "rackLabel": LABEL,
    "memory": {"capacity": "16MiB"},
    "disks": {"capacity": "64MiB", "writes": "unlimited"},
}
ONLY_MEMORY = {"memory": {"capacity": "16MiB", "storageClass": "local"}, "disks": {"count": 0}}
PATIENCE_S = 90
_CLONE_NEWNET = 0x40000000


@pytest.fixture
def network():
    """The test's thread moves to a network of its own, with a bridge for the pods."""
    libc = ctypes.CDLL(None)
    with Path("/proc/thread-self/ns/net").open() as earlier:
        assert libc.unshare(_CLONE_NEWNET) == 0, "these tests need root"
        commands = f"link set lo up\nlink add pods up type bridge\naddress add {HOST}/24 dev pods\n"
        commands += "link set pods address 02:00:00:00:00:01"  # or it would follow its ports'
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        yield
        assert libc.setns(earlier.fileno(), _CLONE_NEWNET) == 0


class Site:
    """Three machines, each in a rack of its own and with two local volumes."""

    def __init__(self, cluster, folder):
        self._cluster, self._folder = cluster, folder
        etcd = cluster.add_etcd([f"{HOST}:2379"], folder)
        etcd.members[0].start()
        self.url, self.admin = etcd.url, etcd.admin()
        self.plane = ControlPlane(cluster, folder, etcd.addresses[0])
        strict = {"pod-security.kubernetes.io/enforce": "restricted"}
        default = {"storageclass.kubernetes.io/is-default-class": "true"}
        self.plane.create(
            _object("Namespace", NAMESPACE, labels=strict),
            _object("StorageClass", "local", "storage.k8s.io/v1", annotations=default)
            | {"provisioner": "kubernetes.io/no-provisioner"}
            | {"volumeBindingMode": "WaitForFirstConsumer"},
            *(each for machine in RACKS for each in self._machine(machine)),
        )
        eventually(lambda: self.plane.allows("get", "configmap", "kube-root-ca.crt"), PATIENCE_S)
        self.kubelet = cluster.enter_context(Kubelet(self.plane, folder))

    def install(self, values):
        self.plane.install(VALUES | {"store": self.url} | values)

    def ready_pods(self, count):
        def ready():
            pods = [pod for _, pod in sorted(self.kubelet.pods().items()) if not pod.has_ended]
            return len(pods) == count and all(pod.is_ready for pod in pods) and pods

        pods = eventually(ready, PATIENCE_S)
        assert set(self.map.nodes) == {f"{pod.ip}:7400" for pod in pods}
        self.admin.wait_even(count, PATIENCE_S)
        return pods

    def wait_until_ended(self, *pods):
        eventually(lambda: self.kubelet.pods() and all(pod.has_ended for pod in pods), PATIENCE_S)

    def evicts(self, pod):
        path = f"--raw=/api/v1/namespaces/{NAMESPACE}/pods/{pod.name}/eviction"
        eviction = _object("Eviction", pod.name, "policy/v1")
        return self.plane.allows("create", path, "-f-", given=eviction)

    def replica(self):
        return self._cluster.replica(ranks=2, slots=COUNT, slice_bytes=64, store=self.url)

    @property
    def map(self):
        return self.admin.snapshot().map

    def owners(self):
        current = self.map
        return [current.members[number].name for number in current.owners]

    def _machine(self, name):
        labels = {"kubernetes.io/hostname": name, LABEL: RACKS[name]}
        room = {"cpu": "3", "memory": "8Gi", "pods": "9"}  # for one node of the store
        yield _object("Node", name, labels=labels) | {"status": {"capacity": room}}
        here = {"key": "kubernetes.io/hostname", "operator": "In", "values": [name]}
        for folder in (self._folder / f"{name}{number}" for number in range(2)):
            folder.mkdir()
            spec = {
                "storageClassName": "local",
                "capacity": {"storage": "1Ti"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": str(folder)},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [here]}]}},
            }
            yield _object("PersistentVolume", folder.name) | {"spec": spec}


def _object(kind, name, version="v1", **metadata):
    return {"apiVersion": version, "kind": kind, "metadata": {"name": name, **metadata}}


@pytest.fixture
def site(network, tmp_path, monkeypatch):
    monkeypatch.setenv("KVPACT_SECRET", VALUES["secret"]["value"])
    monkeypatch.setenv("KVPACT_TRUSTED_NETWORK", "1")
    with Cluster() as cluster:
        yield Site(cluster, tmp_path)


def test_helm_finds_no_fault_and_the_chart_is_of_this_release(tmp_path):
    tool(tmp_path, "helm", "lint", "--strict", CHART, "-f-", given=VALUES)
    assert f"appVersion: {VERSION}\n" in tool(tmp_path, "helm", "show", "chart", CHART)


@pytest.mark.parametrize(
    ("mistake", "advice"),
    [
        ({"image": ""}, "set image"),
        ({"store": ""}, "set store"),
        ({"secret": {}}, "set either"),
        ({"secret": {"value": "a", "existing": "b"}}, "set either"),
        ({"disks": {"count": 0}}, "outlasts its pod"),
        ({"trustedNetwork": "false"}, "trustedNetwork"),  # K959
        ({"etcdTls": {"secret": "t", "clientCertificate": "false"}}, "clientCertificate"),
        ({"etcdTLS": {"secret": "t"}}, "etcdTLS"),  # which would leave TLS off
        ({"etcdTls": {"name": "t"}}, "name"),
        ({"disks": {"count": "two"}}, "count"),  # which would be 0
    ],
)
def test_the_chart_says_what_it_lacks(tmp_path, mistake, advice):
    with pytest.raises(subprocess.CalledProcessError, match=advice):
        tool(tmp_path, "helm", "template", CHART, "-f-", given=VALUES | mistake)


@pytest.mark.cores(2)
def test_pods_start_come_back_at_new_addresses_and_are_scaled_in_and_out(site, capsys):
    def blocks_on_disks():
        capsys.readouterr()
        main(["status", "--json", "--interval", "0.05", "--store", site.url])
        nodes = json.loads(capsys.readouterr().out)["nodes"]
        return sum((node["stats"] or {}).get("disk_blocks", 0) for node in nodes)

    site.install({})
    pods = first, second, last = site.ready_pods(3)
    assert site.map.racks_by_address() == {f"{pod.ip}:7400": RACKS[pod.machine] for pod in pods}
    assert all(pod.probe("liveness") == (200, "ok\n") for pod in pods)
    blocks, chain, owners = store_all(replica := site.replica()), Chain(replica), site.owners()
    eventually(lambda: blocks_on_disks() >= 2 * COUNT, PATIENCE_S)

    # One machine is emptied. The budget keeps the other pods, and nothing is drained.
    eventually(lambda: site.evicts(first), PATIENCE_S)
    assert not site.evicts(second)
    site.wait_until_ended(first)
    assert first.hook_status == 0 and site.ready_pods(3)[0].ip != first.ip
    assert site.owners() == owners and not site.map.drained
    assert blocks.is_whole(replica) and eventually(lambda: chain.is_found(replica))

    site.install({"replicas": 2})
    site.wait_until_ended(last)
    assert last.hook_status == 0 and site.ready_pods(2)
    assert [volume.address for volume in site.map.drained] == [f"{last.ip}:7400"]
    assert not site.map.absent and blocks.is_whole(replica) and chain.is_whole(replica)

    eventually(lambda: len(site.plane.get("pvc")["items"]) == 2, PATIENCE_S)
    site.plane.kubectl("scale", "statefulset", RELEASE, "--replicas=3")
    site.ready_pods(3)
    assert blocks.is_whole(replica)


@pytest.mark.cores(2)
def test_memory_on_a_volume_keeps_every_block_through_a_rollout_and_a_new_install(site):
    others = {"secret": {"existing": "ours"}, "etcdTls": {"secret": "t", "clientCertificate": True}}
    others |= {"disks": {"count": 2}, "tolerations": [{"operator": "Exists"}], "replicas": 0}
    site.plane.install(VALUES | others, "--namespace=default")  # which the API server must accept
    values = ONLY_MEMORY | {"replicas": 2, "rackLabel": "", "extraArgs": ["--threads=1"]}
    site.install(values)
    pods = site.ready_pods(2)
    blocks, owners = store_all(replica := site.replica()), site.owners()

    site.plane.kubectl("rollout", "restart", "statefulset", RELEASE)
    site.wait_until_ended(*pods)
    pods = site.ready_pods(2)
    site.plane.kubectl("scale", "statefulset", RELEASE, "--replicas=0")  # K865: nothing is drained
    site.wait_until_ended(*pods)
    claims = [claim["metadata"] for claim in site.plane.get("pvc")["items"]]
    assert len(claims) == 2 and not any("ownerReferences" in claim for claim in claims)
    site.plane.kubectl("scale", "statefulset", RELEASE, "--replicas=2")
    pods = site.ready_pods(2)
    site.plane.uninstall()
    site.wait_until_ended(*pods)
    site.install(values)
    site.ready_pods(2)
    assert site.owners() == owners and blocks.is_whole(replica)
