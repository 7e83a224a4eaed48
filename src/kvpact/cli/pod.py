"""`kvpact pod`: what a node's pod does in Kubernetes, before the node starts and before it ends."""

import argparse
import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from kvpact.cli.arguments import say

ASK_S, TRIES, RETRY_S = 3.0, 5, 1.0  # for the API server

T = TypeVar("T")


def add_parser(subparsers: Any) -> None:
    about = "the steps of a node's pod in Kubernetes, which the Helm chart runs"
    parser = subparsers.add_parser("pod", help=about, description=about)
    steps = parser.add_subparsers(required=True, metavar="STEP")
    rack = steps.add_parser("rack", help="print a label of a Kubernetes node")
    rack.add_argument("machine")
    rack.add_argument("label")
    rack.set_defaults(run=print_rack)
    leave = steps.add_parser("leave", help="drain the pod's node, if it is being scaled away")
    leave.add_argument("namespace")
    leave.add_argument("pod", help="its name, which ends with its number")
    leave.add_argument("node", metavar="HOST:PORT")
    leave.add_argument("--store", required=True, metavar="etcd://HOST:PORT,.../NAME")
    leave.add_argument(
        "--volumes", default="", metavar="'NAME ...'", help="whose claims it deletes once drained"
    )
    leave.set_defaults(run=drain_if_scaled_away)
    for step in (rack, leave):
        step.add_argument("--api", required=True, metavar="HOST:PORT", help="the API server")
        step.add_argument("--account", required=True, metavar="DIR", help="has token and ca.crt")


def print_rack(arguments: argparse.Namespace) -> None:
    from kvpact.keys.racks import checked_name

    machine = _ask(arguments, f"/api/v1/nodes/{arguments.machine}")
    if not (rack := machine["metadata"].get("labels", {}).get(arguments.label)):
        raise ValueError(
            f"{arguments.machine} has no label {arguments.label}; label it, or keep the store off "
            "it with the chart's nodeSelector"
        )
    print(checked_name(rack))


def drain_if_scaled_away(arguments: argparse.Namespace) -> None:
    """Kubernetes stops a pod in the same way for any reason, so only its StatefulSet can tell.
    It goes on until Kubernetes ends it, and only a node that is empty loses its volumes."""
    from kvpact.cli.drain import TIMEOUT_S
    from kvpact.cluster.etcd.location import parse_location
    from kvpact.cluster.operator.admin import Admin
    from kvpact.cluster.timing import PARTING_S
    from kvpact.net.address import join_address, split_address

    location, address = (
        parse_location(arguments.store),
        join_address(*split_address(arguments.node)),
    )
    name, _, number = arguments.pod.rpartition("-")
    if not (name and number.isdecimal()):
        raise ValueError(f"{arguments.pod} is no pod of a StatefulSet, as kvpact-0 is")
    path = f"/apis/apps/v1/namespaces/{arguments.namespace}/statefulsets/{name}"
    pods = _insist(lambda: _ask(arguments, path), ConnectionError)
    if not is_scaled_away(int(number), pods["spec"]):
        print(f"{arguments.pod} will be back, so it keeps its share and its blocks")
        return
    admin = Admin(location)
    # The map may list an earlier pod at this address.
    node = _insist(lambda: admin.running_at(address).name, OSError)

    def has_left() -> bool:
        admin.start_drain(node)
        return admin.wait_drained(node, TIMEOUT_S)

    _insist(has_left, OSError, ValueError)
    print(f"{arguments.pod} has left {location}", flush=True)
    # A drained node stays out, so a later pod needs new volumes. These last until this one ends.
    for volume in arguments.volumes.split():
        claims = f"/api/v1/namespaces/{arguments.namespace}/persistentvolumeclaims"
        _ask(arguments, f"{claims}/{volume}-{arguments.pod}", "DELETE")
    time.sleep(PARTING_S)  # SIGTERM follows, and some ranks may not have the last map yet


def is_scaled_away(number: int, spec: dict[str, Any]) -> bool:
    """With no pod left, there is nobody to hand the blocks to."""
    first, count = spec.get("ordinals", {}).get("start", 0), spec["replicas"]
    return bool(count) and number not in range(first, first + count)


def _insist(step: Callable[[], T], *passing: type[Exception]) -> T:
    while True:
        try:
            if result := step():
                return result
        except passing as error:
            say(f"kvpact pod: {error}; trying again")
        time.sleep(RETRY_S)


def _ask(arguments: argparse.Namespace, path: str, method: str = "GET") -> Any:
    import http.client
    from contextlib import closing

    from kvpact.net.address import split_address
    from kvpact.net.tls import client_context

    account, (host, port) = Path(arguments.account), split_address(arguments.api)
    headers = {"Authorization": f"Bearer {(account / 'token').read_text().strip()}"}
    context = client_context(account / "ca.crt")
    verb = "give" if method == "GET" else method.lower()
    for attempt in range(TRIES):
        time.sleep(RETRY_S if attempt else 0)
        api = http.client.HTTPSConnection(host, port, timeout=ASK_S, context=context)
        try:
            with closing(api):
                api.request(method, path, headers=headers)
                if (reply := api.getresponse()).status == http.HTTPStatus.OK:
                    return json.load(reply)
        except (OSError, http.client.HTTPException) as error:
            cause = str(error)
            continue
        cause = f"{reply.status} {reply.reason}"
        if reply.status < http.HTTPStatus.TOO_MANY_REQUESTS:  # as after `helm uninstall`
            raise ValueError(f"Kubernetes at {arguments.api} does not {verb} {path}: {cause}")
    raise ConnectionError(f"Kubernetes at {arguments.api} does not {verb} {path}: {cause}")
