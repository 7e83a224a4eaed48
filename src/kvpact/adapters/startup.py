"""What both adapters do when they open an executor."""

import logging
import os
import socket
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Annotated

import msgspec

from kvpact import Executor, ReplicaError

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]

READY_WAIT_S = 10.0
_OTHER_PROTOCOL = "wrong protocol version"  # as nodes of every release say it


def metrics_address(
    host: str, first_port: int | None, worker: int, gather: Callable[[str], Sequence[str]]
) -> str | None:
    """Where this worker of a server serves metrics, if it does. Every rank calls it.

    The ranks listen on any free port, so their addresses would give the replica a new label at each
    start. Unless the operator has named it, it is named after where rank 0 serves metrics.
    """
    if first_port is None:
        return None
    port = first_port + worker
    os.environ.setdefault("KVPACT_REPLICA", gather(f"{socket.gethostname()}:{port}")[0])
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def await_store(executor: Executor, logger: logging.Logger) -> None:
    """A store that is down, or of a release that we cannot speak to, must not keep a server from
    starting. A mistake in the server's own settings, such as a wrong secret, must.

    The executor and its pool are closed before such an error is raised. If the garbage collector
    closed them later, Python would ignore what is raised meanwhile, and engines stop their workers
    by a signal whose handler raises.
    """
    with ExitStack() as on_error:
        on_error.callback(executor.pool.close)
        on_error.callback(executor.close)
        try:
            executor.wait_ready(READY_WAIT_S)
        except (TimeoutError, ReplicaError) as cause:
            if isinstance(cause, ReplicaError) and _OTHER_PROTOCOL not in str(cause):
                raise
            logger.warning("kvpact: serving without the store until it is ready: %s", cause)
        on_error.pop_all()
