"""A relay's process. It forwards TCP connections, and holds or slows them on request.

Its first line on stdin maps each address to listen on to the address behind it. Each later line
is the full list of rules in force. Held bytes arrive after the hold, as they do when TCP resends
after a partition.
"""

import asyncio
import contextlib
import functools
import sys
import time

import msgspec
import psutil

from kvpact.harness.cluster.relay import Rule
from kvpact.lifetime import exit_with_parent
from kvpact.net.address import split_address

CHUNK_BYTES = 256 << 10


class _Connection:
    def __init__(self, address: str, client_port: int) -> None:
        self.address, self.ports = address, (client_port, split_address(address)[1])
        self.version = 0  # of the rules among whose pids its opener was last looked for
        self.opener: int | None = None


class _Relay:
    def __init__(self) -> None:
        self._rules: list[Rule] = []
        self._version = 0
        self._changed = asyncio.Event()
        self._openers: dict[tuple[int, int], int] = {}  # a connection's two ports to a pid
        self._looked_at_s = 0.0
        self._looking = asyncio.Lock()
        self._free_at_s: dict[tuple[tuple[str, ...], bool], float] = {}

    def set_rules(self, rules: list[Rule]) -> None:
        self._rules, self._version = rules, self._version + 1
        self._changed.set()
        self._changed = asyncio.Event()

    async def serve(
        self, address: str, behind: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        connection = _Connection(address, writer.get_extra_info("peername")[1])
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await self._pass(connection, inward=True, size=0)
            far_reader, far_writer = await asyncio.open_connection(*split_address(behind))
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    self._pump(connection, reader, far_writer, inward=True),
                    self._pump(connection, far_reader, writer, inward=False),
                )

    async def _pump(
        self,
        connection: _Connection,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        inward: bool,
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                await self._pass(connection, inward, len(data))
                writer.write(data)
                await writer.drain()
        await self._pass(connection, inward, 0)  # a close is held like any other packet
        writer.close()

    async def _pass(self, connection: _Connection, inward: bool, size: int) -> None:
        """Returns when `size` bytes may go on."""
        while self._rules:
            changed = self._changed
            rules = await self._rules_for(connection, inward)
            if any(rule.hold for rule in rules):
                await changed.wait()
                continue
            if delay_s := sum(self._delay_s(rule, inward, size) for rule in rules):
                await asyncio.sleep(delay_s)
            return

    def _delay_s(self, rule: Rule, inward: bool, size: int) -> float:
        if rule.bytes_per_s is None:
            return rule.delay_s
        now_s, link = time.monotonic(), (rule.addresses, inward)
        self._free_at_s[link] = max(now_s, self._free_at_s.get(link, 0)) + size / rule.bytes_per_s
        return rule.delay_s + self._free_at_s[link] - now_s

    async def _rules_for(self, connection: _Connection, inward: bool) -> list[Rule]:
        if connection.version != self._version:
            version = self._version
            connection.opener = await self._opener_of(connection) or connection.opener
            connection.version = version
        return [
            rule
            for rule in self._rules
            if (connection.address in rule.addresses and (rule.received if inward else rule.sent))
            or (connection.opener in rule.pids and (rule.sent if inward else rule.received))
        ]

    async def _opener_of(self, connection: _Connection) -> int | None:
        asked_at_s = time.monotonic()
        async with self._looking:
            if self._looked_at_s < asked_at_s:
                self._looked_at_s = time.monotonic()
                pids = {pid for rule in self._rules for pid in rule.pids}
                self._openers = await asyncio.to_thread(_ports_opened_by, pids) if pids else {}
        return self._openers.get(connection.ports)


def _ports_opened_by(pids: set[int]) -> dict[tuple[int, int], int]:
    ports = {}
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            for opened in psutil.Process(pid).net_connections("tcp4"):
                if opened.laddr and opened.raddr:
                    ports[opened.laddr.port, opened.raddr.port] = pid
    return ports


async def _main() -> None:
    lines, relay = asyncio.StreamReader(limit=1 << 20), _Relay()
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    servers = [
        await asyncio.start_server(
            functools.partial(relay.serve, front, behind), *split_address(front)
        )
        for front, behind in msgspec.json.decode(await lines.readline()).items()
    ]
    print(f"relaying {len(servers)} addresses", flush=True)
    async for line in lines:
        relay.set_rules(msgspec.json.decode(line, type=list[Rule]))


if __name__ == "__main__":
    exit_with_parent()
    asyncio.run(_main())
