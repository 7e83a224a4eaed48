"""A rank's process, as the run that starts it sees it."""

import contextlib
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from typing import IO

import msgspec
import psutil

from kvpact.harness.cluster.process import Context, Process, is_running
from kvpact.harness.history.file import Life
from kvpact.harness.history.tables import read_tables
from kvpact.harness.load.rank import RankConfig, RankStatus


class Rank(Process):
    """A rank through all its lives, each of which records into a file that has no name."""

    def __init__(self, context: Context, config: RankConfig) -> None:
        command = [sys.executable, "-m", "kvpact.harness.load.rank"]
        super().__init__(f"rank {config.replica}.{config.rank}", command, context)
        self.config, self.status = config, RankStatus()
        self.lives: list[Life] = []
        self.blocks: Counter[str] = Counter()  # by verdict, over all lives
        self.executor_deaths = 0
        self._executor: list[psutil.Process] = []
        self._record: IO[bytes] | None = None

    def launch(self, pass_fds: Sequence[int] = ()) -> None:
        self.poll()
        self._record = tempfile.TemporaryFile()  # noqa: SIM115 - closed when the life ends
        self.config.record_fd, self.status = self._record.fileno(), RankStatus()
        # A whole trace does not fit a pipe, and the parent must not wait for the rank to read it.
        with tempfile.TemporaryFile() as config:
            config.write(msgspec.msgpack.encode(self.config))
            config.seek(0)
            self.command[3:] = [str(config.fileno())]
            super().launch([*pass_fds, self.config.record_fd, config.fileno()])

    def begin(self, origin_ns: int) -> None:
        """Starts the load of a rank that waits for the run's origin."""
        self.config.origin_ns = origin_ns
        self.tell(b"%d" % origin_ns)

    def executor(self) -> list[psutil.Process]:
        """The one that it last named, which another rank of its machine may have started."""
        return list(filter(is_running, self._executor)) if self.alive else []

    def _on_line(self, line: bytes) -> None:
        status = msgspec.json.decode(line, type=RankStatus)
        self.executor_deaths += status.executor_restarts - self.status.executor_restarts
        self.blocks += Counter(status.blocks) - Counter(self.status.blocks)
        if status.executor_pid and status.executor_pid != self.status.executor_pid:
            with contextlib.suppress(psutil.NoSuchProcess):
                self._executor = [psutil.Process(status.executor_pid)]
        self.status, self.ready = status, True

    def _on_exit(self, code: int) -> None:
        assert self._record is not None
        with self._record as record:
            record.seek(0)
            tables = read_tables(record.read())
        self.lives.append(Life(self.config.replica, self.config.rank, code == 0, tables))
        if code:
            super()._on_exit(code)
