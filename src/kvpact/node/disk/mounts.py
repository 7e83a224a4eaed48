"""Finds out whose a node's `--disk` folders are, before it starts."""

import errno
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from functools import cache, partial
from pathlib import Path

from kvpact.node.disk.bay import MOST_CALLS
from kvpact.node.disk.drive import read_label
from kvpact.node.disk.file import DriveFile
from kvpact.node.disk.layout import Label
from kvpact.node.disk.seam import Port, Record
from kvpact.node.disk.worker import Workers

SURVEY_S = 2.0  # the node then starts without the drives that have not answered
# These are the operator's mistakes. Any other error is the drive's, and costs only its blocks.
_MISTAKES = errno.EACCES, errno.EPERM, errno.EEXIST, errno.ENOTDIR, errno.ELOOP, errno.EISDIR

_Finding = tuple[Label | None, list[Record]]

log = logging.getLogger(__name__)


class Mounts:
    def __init__(
        self,
        folders: Sequence[Path],
        capacity_bytes: int,
        post: Callable[[Callable[[], None]], None],
    ) -> None:
        """Raises ValueError for a folder that is not this node's to use, or of another size."""
        self.ports = [
            Port(
                str(path), cache(partial(DriveFile, path)), Workers(str(path), MOST_CALLS, post).run
            )
            for path in folders
        ]
        self.ids: dict[str, bytes] = {}  # by folder, for those that have one
        self.versions: set[int] = set()  # of their labels
        self.records: list[Record] = []
        findings = {port: Future[_Finding]() for port in self.ports}
        for port, finding in findings.items():
            port.run(partial(_survey, port, capacity_bytes, finding), lambda _: None)
        wait(findings.values(), SURVEY_S)
        for port, finding in findings.items():
            try:
                label, records = finding.result(0)
            except OSError as error:  # TimeoutError is one too
                if error.errno in (*_MISTAKES, errno.ENOENT):
                    raise ValueError(f"cannot use --disk {port.name}: {error.strerror}") from None
                log.warning("starting without %s: %s", port.name, error.strerror or "no answer")
                continue
            self.records += records
            if label:
                self.ids[port.name] = label.node_id
                self.versions.add(label.version)


def _survey(port: Port, capacity_bytes: int, finding: Future[_Finding]) -> None:
    try:
        label = read_label(device := port.open())
        if label and label.capacity_bytes != capacity_bytes:
            raise ValueError(
                f"{device.name} was made with another capacity; give --disk-capacity "
                f"{label.capacity_bytes}, or remove that file to start the drive empty"
            )
        finding.set_result((label, device.read_log()[0]))
    except (OSError, ValueError) as error:
        finding.set_exception(error)
