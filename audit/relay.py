"""A TCP proxy. Each line on stdin names the host to relay to, and says whether to cut old links."""

import asyncio
import contextlib
import sys

PORT = 7400


class Relay:
    def __init__(self, target):
        self.target, self.writers = target, set()

    async def serve(self, reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection(self.target, PORT)
        except OSError:
            return writer.close()
        await asyncio.gather(self.copy(reader, far_writer), self.copy(far_reader, writer))

    async def copy(self, reader, writer):
        self.writers.add(writer)
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                writer.write(data)
                await writer.drain()
        self.writers.remove(writer)
        writer.close()

    async def run(self):
        await asyncio.start_server(self.serve, "0.0.0.0", PORT)
        while line := await asyncio.to_thread(sys.stdin.readline):
            self.target, old_links = line.split()
            if old_links == "cut":
                for writer in self.writers:
                    writer.transport.abort()


if __name__ == "__main__":
    asyncio.run(Relay(sys.argv[1]).run())
