"""Links with a rate, a switch buffer and loss, made of network namespaces and `tc`.

The command first moves into a namespace of its own, which plays the switch. Each capped host is
a further namespace, joined to it by one link. So the machine's own network is never touched, and
all of it vanishes with the processes. Only `cap_device` changes a real device, when asked to.
"""

import contextlib
import os
import secrets
import shutil
import subprocess
import sys
from collections.abc import Iterator

import msgspec

from kvpact.harness.cluster.process import Context, Process
from kvpact.harness.errors import HarnessError

SWITCH_ADDRESS = "10.0.0.1"
LEAST_BURST_BYTES = 256 << 10  # several of the 64 KiB pieces that the kernel sends at once
BURST_S = 0.001  # a shorter one would need finer timers to reach the rate
PROGRAMS = {"unshare": "util-linux", "nsenter": "util-linux", "ip": "iproute2", "tc": "iproute2"}
_OUTER_NETWORK = "KVPACT_OUTER_NETWORK"  # the namespace that the command was started in

# Not inherited: a command that this one starts makes a network of its own.
_outer_network = os.environ.pop(_OUTER_NETWORK, None)


class Link(msgspec.Struct, frozen=True):
    """The same in both directions."""

    bytes_per_s: float
    buffer_ms: float = 20.0
    loss: float = 0.0
    mtu: int = 9000


def is_private() -> bool:
    return _outer_network not in (None, os.readlink("/proc/self/ns/net"))


def enter_private_network() -> None:
    """Starts this program again in a new network namespace, unless that has been done."""
    if is_private():
        return
    _require_programs()
    unshare = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    probe = subprocess.run([*unshare, "true"], capture_output=True, text=True)
    if probe.returncode:
        raise HarnessError(
            f"capped links need a network namespace, which was refused ({probe.stderr.strip()}); "
            "run as root (in a container, with CAP_SYS_ADMIN and CAP_NET_ADMIN), or allow "
            "unprivileged user namespaces"
        )
    os.environ[_OUTER_NETWORK] = os.readlink("/proc/self/ns/net")
    os.environ.setdefault("KVPACT_SECRET", secrets.token_hex())  # the links are not loopback
    os.environ["KVPACT_TRUSTED_NETWORK"] = "1"  # nobody else is on it
    os.execvp("unshare", [*unshare, sys.executable, *sys.orig_argv[1:]])


def _require_programs() -> None:
    os.environ["PATH"] = f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin"
    for program, package in PROGRAMS.items():
        if not shutil.which(program):
            raise HarnessError(f"capped links need `{program}`, of the package {package}")


def _configure(commands: list[str], inside: list[str] | None = None) -> None:
    command = [*(inside or []), "sh", "-ec", "\n".join(commands)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise HarnessError(
            f"a link could not be set up: {result.stderr.strip()}\nThat takes CAP_NET_ADMIN, and a "
            "kernel with veth and sch_tbf; for loss also cls_bpf, and for a real device ifb"
        )


def _cap(device: str, link: Link, verb: str = "add") -> str:
    """Of what the device sends."""
    burst = max(LEAST_BURST_BYTES, round(link.bytes_per_s * BURST_S))
    shape = f"rate {link.bytes_per_s:.0f}bps burst {burst} latency {link.buffer_ms:f}ms"
    return f"tc qdisc {verb} dev {device} root tbf {shape}"


def _lose(device: str, link: Link) -> list[str]:
    """Of what the device receives. Many kernels lack netem, so a four-step BPF filter does it:
    load a random number, compare it, and return "drop" or "pass"."""
    if not link.loss:
        return []
    steps = f"4,32 0 0 4294963256,53 1 0 {round(link.loss * 2**32)},6 0 0 2,6 0 0 0"
    return [
        f"ip link set {device} gso_max_segs 1",  # or a whole batch of packets is lost at once
        f"tc qdisc add dev {device} ingress",
        f"tc filter add dev {device} ingress protocol ip bpf direct-action bytecode '{steps}'",
    ]


def cap_loopback(link: Link) -> None:
    """One link that all traffic shares, in the private network."""
    assert is_private()
    _configure(["ip link set lo up", _cap("lo", link)])


class Host(Process):
    """A namespace, which lives as long as this process."""

    def __init__(self, address: str, port: str, context: Context) -> None:
        """`port` is the switch's device for it."""
        command = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
        super().__init__(f"the network of {address}", command, context)
        self.address, self.port = address, port

    def reshape(self, link: Link) -> None:
        for device, inside in ((self.port, None), ("nic", self.entrance)):
            lossless = f"tc qdisc delete dev {device} ingress || true"
            _configure([_cap(device, link, "replace"), lossless, *_lose(device, link)], inside)

    @property
    def entrance(self) -> list[str]:
        """Before a command, this makes it run on the host."""
        return ["nsenter", "--net", "--target", str(self.process.pid)]


class Switch:
    """The private network. What does not run on a host reaches all hosts, and has no cap."""

    def __init__(self, stack: contextlib.ExitStack, context: Context) -> None:
        assert is_private(), "call enter_private_network first"
        self._stack, self._context, self._hosts = stack, context, 0
        _configure(
            [
                "ip link set lo up",
                f"ip address replace {SWITCH_ADDRESS}/32 dev lo",
                "echo 1 > /proc/sys/net/ipv4/ip_forward",
            ]
        )

    def add_host(self, link: Link) -> Host:
        high, low = divmod(self._hosts, 256)
        port, subnet = f"port{self._hosts}", f"10.{1 + high}.{low}"
        self._hosts += 1
        host = Host(f"{subnet}.2", port, self._context)
        self._stack.callback(host.kill)
        host.start()
        peer = f"peer name nic mtu {link.mtu} netns {host.process.pid}"
        _configure([f"ip link add {port} mtu {link.mtu} type veth {peer}"])
        # The kernel would remove it with the host, but not in time for this program's next run.
        self._stack.callback(_configure, [f"ip link delete {port} || true"])

        def end(device: str, address: str) -> list[str]:
            up = [f"ip address add {address}/24 dev {device}", f"ip link set {device} up"]
            return [*up, _cap(device, link), *_lose(device, link)]

        _configure(end(port, f"{subnet}.1"))
        routes = ["ip link set lo up", f"ip route add default via {subnet}.1"]
        _configure([*end("nic", host.address), *routes], host.entrance)
        return host


@contextlib.contextmanager
def cap_device(device: str, link: Link) -> Iterator[None]:
    """Caps a real device both ways, and afterwards takes off just what it added. It fails where
    the device already has rules. Only what is sent can be capped, so what arrives is passed
    through a second device."""
    _require_programs()
    inbound = f"kvpact{os.getpid()}"
    redirect = f"u32 match u32 0 0 action mirred egress redirect dev {inbound}"
    steps = [
        (f"ip link add {inbound} up type ifb", f"ip link delete {inbound}"),
        (_cap(inbound, link), "true"),
        (_cap(device, link), f"tc qdisc delete dev {device} root"),
        (f"tc qdisc add dev {device} ingress", f"tc qdisc delete dev {device} ingress"),
        (f"tc filter add dev {device} ingress {redirect}", "true"),
    ]
    with contextlib.ExitStack() as stack:
        for do, undo in steps:
            _configure([do])
            stack.callback(_configure, [undo])
        yield
