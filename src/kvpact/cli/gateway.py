"""`kvpact gateway`: tells routers over HTTP what the store holds."""

import argparse
import os
import signal
from typing import Any

TOKEN_VARIABLE = "KVPACT_GATEWAY_TOKEN"


def add_parser(subparsers: Any) -> None:
    about = "tell routers over HTTP what the store holds"
    parser = subparsers.add_parser("gateway", help=about, description=about)
    parser.add_argument("--store", required=True, help="HOST:PORT,..., etcd://... or valkey://...")
    parser.add_argument(
        "--listen",
        default="127.0.0.1:7480",
        metavar="HOST:PORT",
        help=f"beyond loopback, or for other users, set {TOKEN_VARIABLE} (default: %(default)s)",
    )
    parser.set_defaults(run=run)


def run(arguments: argparse.Namespace) -> None:
    from ipaddress import ip_address

    from kvpact import logs
    from kvpact.catalog.searcher import Searcher
    from kvpact.gateway.server import Gateway
    from kvpact.net import address
    from kvpact.store_option.locator import normalize_store

    store, secret = normalize_store(arguments.store), address.resolve_secret(None)
    token = address.without_margins(os.fsencode(os.environ.get(TOKEN_VARIABLE, "")))
    listener = address.listen_for_http(arguments.listen, "routers")
    if not (token or ip_address(listener.getsockname()[0]).is_loopback):
        raise ValueError(
            f"listening on {arguments.listen} needs a token, because what is cached reveals "
            f"prompts; set {TOKEN_VARIABLE}, and have routers send `Authorization: Bearer TOKEN`"
        )
    name = address.bound_address(arguments.listen, listener)
    logs.log_to_stderr(f"gateway {name}", "INFO")
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))  # it keeps nothing
    gateway = Gateway(Searcher(store, secret), token)
    logs.announce(f"listening on {name}")
    gateway.serve_forever(listener)
