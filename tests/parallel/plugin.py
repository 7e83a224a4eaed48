"""`pytest -p parallel.plugin` collects once, and forks a process for each batch of tests.

With `-s`, `--pdb` or xdist's `-n`, it stands aside.
"""

import gc
import json
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
import warnings
from collections import deque
from fnmatch import fnmatch
from multiprocessing import connection
from pathlib import Path

import pytest

from kvpact.lifetime import STORE_OWNER
from parallel import costs
from parallel.cores import POLL_S, QUEUE_VARIABLE, Queue
from parallel.isolation import isolate
from parallel.stalls import SKIPPED


def pytest_addoption(parser):
    parser.addoption("--measure-as", metavar="NAME", help="write build/durations/NAME.json")


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Nothing that it makes is garbage. In a forked process the collector would copy all of it,
    and meanwhile stop the test's ranks."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Before `-m` is applied, so that `-m cores` selects every test that judges time."""
    for item in items:
        for pattern, cores in costs.JUDGING.items():
            if fnmatch(item.nodeid, pattern):
                item.add_marker(pytest.mark.cores(cores))  # a mark of its own comes first


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session):
    option = session.config.option
    in_one_process = option.capture == "no" or option.usepdb or option.collectonly
    by_xdist = getattr(option, "numprocesses", None) or hasattr(session.config, "workerinput")
    if in_one_process or by_xdist:
        return None
    Run(session).run()  # a file that cannot be collected fails the run, but hides no other failure
    return True


class Run:
    """The parent's side: it starts batches as cores come free, and shows their reports."""

    def __init__(self, session):
        self._session, self._config = session, session.config
        self._folder = Path(tempfile.mkdtemp(prefix="kvpact-tests-"))
        self._queue = Queue(os.environ.pop(QUEUE_VARIABLE, self._folder / "queue"))
        self._waiting = deque(costs.batches_of(session.items, costs.read_table()))
        self._running = {}  # by the pipe from its process
        self._measurements, self._core_s = [], 0

    def run(self):
        session = self._session
        try:
            while self._running or self._waiting:
                while self._waiting and self._start_next():
                    pass
                for pipe in connection.wait(list(self._running), POLL_S):
                    self._read(self._running[pipe])
                for child in list(self._running.values()):
                    self._reap(child)
                if stop := session.shouldfail or session.shouldstop:
                    raise session.Failed(stop)
        finally:
            for child in self._running.values():
                os.kill(child.pid, signal.SIGINT)
                for item in list(child.left)[:1]:
                    self._say(f"UNFINISHED {item.nodeid}")
            for child in self._running.values():
                child.pipe.close()
                os.waitpid(child.pid, 0)
            if not session.testsfailed:
                shutil.rmtree(self._folder, ignore_errors=True)
        self._say(f"the tests held cores for {self._core_s:.0f} core-seconds")
        if name := self._config.option.measure_as:
            costs.MEASUREMENTS.mkdir(parents=True, exist_ok=True)
            (costs.MEASUREMENTS / f"{name}.json").write_text(json.dumps(self._measurements))

    def _start_next(self):
        cost = self._waiting[0].cost
        if cores := self._queue.take(cost.cores, cost.priority):
            folder = Path(tempfile.mkdtemp(prefix="", dir=self._folder))
            child = Child(self._waiting.popleft(), cores, folder, list(self._running))
            self._running[child.pipe] = child
        return cores

    def _read(self, child):
        hook = self._config.hook
        for kind, content in child.messages():
            if kind == "report":
                report = hook.pytest_report_from_serializable(config=self._config, data=content)
                self._show(child, report)
            elif kind == "warning":
                text, file, line, test_id = content
                warning = warnings.WarningMessage(UserWarning(text), UserWarning, file, line)
                about = {"when": "runtest", "nodeid": test_id, "location": None}
                hook.pytest_warning_recorded.call_historic(
                    kwargs={"warning_message": warning, **about}
                )
            else:
                item = child.left.popleft()
                slow = bool(item.get_closest_marker("slow"))
                self._measurements.append((item.nodeid, slow, *content))

    def _reap(self, child):
        pid, status = os.waitpid(child.pid, os.WNOHANG)
        if not pid:
            return
        del self._running[child.pipe]
        self._read(child)
        child.pipe.close()
        self._queue.give_back(child.cores)
        self._core_s += len(child.cores) * (time.monotonic() - child.began_s)
        if child.left:
            item = child.left.popleft()
            why = f"its process ended with status {os.waitstatus_to_exitcode(status)}"
            self._show(
                child, pytest.TestReport(item.nodeid, item.location, {}, "failed", why, "call")
            )
        if child.left:  # these have not begun
            self._waiting.appendleft(costs.Batch(list(child.left), child.batch.cost))

    def _show(self, child, report):
        hook = self._config.hook
        if report.when == "setup":
            hook.pytest_runtest_logstart(nodeid=report.nodeid, location=report.location)
        hook.pytest_runtest_logreport(report=report)
        if report.failed:  # now, since the summary may be minutes away
            self._say(f"FAILING on {len(child.cores)} cores: {report.nodeid}")
            self._say(f"BECAUSE {_error_line(report)}")
            self._say(report.longreprtext)
            for title, text in report.sections:
                self._say(f"--- {title}\n{text}")
        elif report.skipped and SKIPPED in (why := _reason_of_skip(report)):
            self._say(f"STALLED {report.nodeid}: {why.partition(SKIPPED)[2].strip()}")
        if report.when == "teardown":
            hook.pytest_runtest_logfinish(nodeid=report.nodeid, location=report.location)

    def _say(self, text):
        writer = self._config.get_terminal_writer()
        writer.line(("\n" if writer.width_of_current_line else "") + text)
        writer.flush()


def _error_line(report):
    crash = getattr(report.longrepr, "reprcrash", None)
    return (crash.message if crash else report.longreprtext).strip().partition("\n")[0]


def _reason_of_skip(report):
    """An expected failure counts as skipped too, but has a traceback in this place."""
    return report.longrepr[2] if isinstance(report.longrepr, tuple | list) else ""


class Child:
    """A batch's process, as the parent sees it."""

    def __init__(self, batch, cores, folder, other_pipes):
        self.batch, self.cores, self.left = batch, cores, deque(batch.items)
        self.began_s = time.monotonic()
        self.pipe, theirs = connection.Pipe(duplex=False)
        sys.stdout.flush()
        self.pid = os.fork()
        if not self.pid:
            try:
                for pipe in (self.pipe, *other_pipes):
                    pipe.close()
                os.sched_setaffinity(0, cores)
                Worker(batch.items[0].config, theirs).run(batch.items, folder)
            except (KeyboardInterrupt, BrokenPipeError):
                batch.items[0].session._setupstate.teardown_exact(None)
            except BaseException:  # noqa: BLE001 - it must not go on as a second parent
                traceback.print_exc()
            finally:
                os._exit(0)
        theirs.close()

    def messages(self):
        try:
            while self.pipe.poll():
                yield self.pipe.recv()
        except (EOFError, OSError):
            return


class Worker:
    """A batch's process. It is a plugin there, which passes the reports on."""

    def __init__(self, config, pipe):
        self._config, self._pipe = config, pipe
        self._testing = self._failed = False

    def run(self, items, folder):
        config = self._config
        isolate()
        os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
        os.environ[STORE_OWNER] = str(os.getpid())
        config._tmp_path_factory._basetemp = folder
        # The files that capture output would be shared with every other batch.
        capture = config.pluginmanager.getplugin("capturemanager")
        capture.stop_global_capturing()
        with open(os.devnull, "w") as nowhere:
            os.dup2(nowhere.fileno(), 1)
        capture.start_global_capturing()
        capture.suspend_global_capture()
        config.pluginmanager.register(self)
        self._testing = True
        for item, following in zip(items, [*items[1:], None], strict=True):
            before = os.times()
            config.hook.pytest_runtest_protocol(item=item, nextitem=following)
            _, _, user_s, system_s, seconds = (
                round(now - then, 2) for now, then in zip(os.times(), before, strict=True)
            )
            self._pipe.send(("done", (seconds, user_s + system_s)))
        if not self._failed:
            shutil.rmtree(folder, ignore_errors=True)

    def pytest_runtest_logreport(self, report):
        self._failed |= report.failed
        data = self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        self._pipe.send(("report", data))

    def pytest_warning_recorded(self, warning_message, nodeid):
        if self._testing:  # on registering, it is told of the parent's warnings too
            text = f"{warning_message.category.__name__}: {warning_message.message}"
            self._pipe.send(
                ("warning", (text, warning_message.filename, warning_message.lineno, nodeid))
            )
