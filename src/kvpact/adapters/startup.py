"""What both adapters do between opening an executor and serving."""

import logging
from contextlib import ExitStack

from kvpact import Executor

READY_WAIT_S = 10.0


def await_store(executor: Executor, logger: logging.Logger) -> None:
    """A store that is down must not keep a server from starting. One that refuses it must.

    The executor is closed before such an error is raised. If the garbage collector closed it later,
    Python would ignore what is raised meanwhile, and engines stop their workers by a signal whose
    handler raises.
    """
    with ExitStack() as on_error:
        on_error.callback(executor.close)
        try:
            executor.wait_ready(READY_WAIT_S)
        except TimeoutError as cause:
            logger.warning("kvpact: serving without the store until it is ready: %s", cause)
        on_error.pop_all()
