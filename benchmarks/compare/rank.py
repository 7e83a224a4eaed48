"""One rank's process: follows the replica's schedule through a system's client."""

import time
from array import array
from binascii import hexlify
from collections import deque
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import NamedTuple

from .config import Config
from .schedule import OFFLOAD, RELOAD, SHED, STOP, Phase, Schedule, arrivals
from .slices import Slices
from .systems.base import Client, Operation, System

LONGEST_POLL_S = 1.0
REFUSAL_PAUSE_S = 0.002  # keeps a closed loop from spinning on refusals


class Outcome(NamedTuple):
    kind: int
    start_s: float
    end_s: float
    ok: bytes  # 0 or 1 for each block


@dataclass
class Report:
    """What a rank saw in one phase."""

    outcomes: dict[int, Outcome] = field(default_factory=dict)
    submits: list[tuple[float, float, float]] = field(default_factory=list)  # when, wall, CPU
    refused_s: list[float] = field(default_factory=list)
    shed_s: list[float] = field(default_factory=list)
    wrong: int = 0
    compared: int = 0
    driver_cpu_s: float = 0.0


def _keys(replica: int, blocks: range) -> list[bytes]:
    """32 hex digits each, made at once: one by one they were half of the driver's own time."""
    numbers = array("Q", [replica << 32, 0]) * len(blocks)
    numbers[1::2] = array("Q", blocks)
    numbers.byteswap()
    return hexlify(numbers, b" ", 16).split()


class Rank:
    def __init__(self, config: Config, client: Client, schedule: Schedule, replica: int, rank: int):
        self._config, self._client, self._schedule = config, client, schedule
        self._replica, self._rank = replica, rank
        self._slices = Slices(config, client.memory, replica * config.ranks + rank)
        slots, split = range(config.slots), config.lanes[OFFLOAD] * config.blocks
        self._free = [
            deque(part[at : at + size] for at in range(0, len(part), size))
            for part, size in (
                (slots[:split], config.blocks),
                (slots[split:], config.reload_blocks),
            )
        ]
        self._open: dict[int, Operation] = {}
        self._index = 0
        self._report = Report()
        self._client_cpu_s = 0.0

    def run(self, phase: Phase) -> Report:
        self._report, self._client_cpu_s = Report(), 0.0
        time.sleep(max(0, phase.start_s - time.monotonic()))
        began_cpu_s = time.thread_time()
        open_loop = self._config.rate and not phase.fill_chains
        for kind, due_s in arrivals(self._config, phase, self._replica):
            start_s = self._wait_until(min(due_s, phase.end_s)) if open_loop else self._wait_turn()
            self._index += 1
            chain = self._schedule.first_chain(
                self._index, kind, start_s, phase, self._oldest_open_chain()
            )
            if chain == STOP:
                break
            if chain == SHED:
                self._report.shed_s.append(start_s)
            elif not self._submit(kind, chain, start_s) and not open_loop:
                time.sleep(REFUSAL_PAUSE_S)
        while self._open:
            self._poll(LONGEST_POLL_S)
        self._report.driver_cpu_s = time.thread_time() - began_cpu_s - self._client_cpu_s
        self._report.compared = self._slices.compared
        return self._report

    def _wait_until(self, due_s: float) -> float:
        while (left_s := due_s - time.monotonic()) > 0:
            self._poll(left_s)
        return due_s

    def _wait_turn(self) -> float:
        while len(self._open) >= self._config.depth:
            self._poll(LONGEST_POLL_S)
        return time.monotonic()

    def _oldest_open_chain(self) -> int | None:
        for operation in self._open.values():
            if operation.kind == OFFLOAD:
                return operation.blocks.start // self._config.blocks
        return None

    def _submit(self, kind: int, chain: int, start_s: float) -> bool:
        slots = self._free[kind].popleft()
        first = chain * self._config.blocks
        blocks = range(first, first + len(slots))
        if kind == OFFLOAD:
            self._slices.stamp(blocks, slots)
        else:
            self._slices.clear(slots)
        keys = _keys(self._replica, blocks)
        operation = Operation(self._index, kind, blocks, keys, slots, start_s)
        self._open[self._index] = operation

        cpu_s, wall_s = time.thread_time(), time.monotonic()
        accepted = self._client.submit(operation)
        wall_s, cpu_s = time.monotonic() - wall_s, time.thread_time() - cpu_s
        self._client_cpu_s += cpu_s
        self._report.submits.append((start_s, wall_s, cpu_s))
        if not accepted:
            self._report.refused_s.append(start_s)
            self._finish(self._index, bytes(len(slots)), time.monotonic())
        return accepted

    def _poll(self, timeout_s: float) -> None:
        cpu_s = time.thread_time()
        done = self._client.poll(timeout_s)
        self._client_cpu_s += time.thread_time() - cpu_s
        end_s = time.monotonic()
        for index, ok in done:
            self._finish(index, ok, end_s)

    def _finish(self, index: int, ok: bytes, end_s: float) -> None:
        _, kind, blocks, _, slots, start_s = self._open.pop(index)
        if kind == RELOAD:
            self._report.wrong += self._slices.count_wrong(blocks, slots, ok)
        self._report.outcomes[index] = Outcome(kind, start_s, end_s, ok)
        self._free[kind].append(slots)
        self._schedule.finish(self._rank, kind)


def serve(system: System, schedule: Schedule, replica: int, rank: int, pipe: Connection) -> None:
    """Says when it is ready, then answers each phase with a report until it is sent None."""
    client = system.connect(replica, rank)
    driver = Rank(system.config, client, schedule, replica, rank)
    pipe.send(None)
    while phase := pipe.recv():
        pipe.send(driver.run(phase))
    client.close()
