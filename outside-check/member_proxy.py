#!/usr/bin/env python3
"""Carries the connections between an office's members, and holds up the bytes from one to another.

Each line of its input replaces its `Wiring`, and is answered with an empty line.
"""

import asyncio
import json
import os
import socket
import sys
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path


@dataclass
class Wiring:
    routes: dict[str, tuple[str, str]] = field(default_factory=dict)  # An address: who is behind it, and where.
    pids: dict[str, int] = field(default_factory=dict)
    held: list[list[str]] = field(default_factory=list)  # From whom to whom.
    reset: bool = False  # Ends the connections that were held, with what they held.


def in_proc_form(address: tuple[str, int]) -> str:
    return f"{int.from_bytes(socket.inet_aton(address[0]), sys.byteorder):08X}:{address[1]:04X}"


def split(address: str) -> tuple[str, int]:
    host, _, port = address.partition(":")
    return host, int(port)


def dialler(writer: asyncio.StreamWriter, pids: dict[str, int]) -> str:
    """All dial from one address, so the kernel is asked whose socket the far end is."""
    ends = " ".join(in_proc_form(writer.get_extra_info(end)) for end in ("peername", "sockname"))
    sockets = {f"socket:[{row.split()[9]}]" for row in Path("/proc/net/tcp").read_text().splitlines() if ends in row}
    for name, pid in pids.items():
        for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
            with suppress(OSError):
                if os.readlink(descriptor) in sockets:
                    return name
    return ""


class MemberProxy:
    def __init__(self) -> None:
        self.wiring = Wiring()
        self.changed = asyncio.Condition()
        self.open: dict[asyncio.StreamWriter, list[str]] = {}

    async def passage(self, way: list[str]) -> None:
        async with self.changed:
            await self.changed.wait_for(lambda: way not in self.wiring.held)

    async def pump(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: list[str]) -> None:
        self.open[sink] = way
        with closing(sink), suppress(OSError):
            while not sink.is_closing():
                data = await source.read(1 << 18)
                await self.passage(way)
                if not data:
                    break
                sink.write(data)
                await sink.drain()
        del self.open[sink]

    async def carry(self, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            near = await asyncio.to_thread(dialler, writer, self.wiring.pids)
            far, listen = self.wiring.routes[address]
            far_reader, far_writer = await asyncio.open_connection(*split(listen))
            await asyncio.gather(self.pump(reader, far_writer, [near, far]), self.pump(far_reader, writer, [far, near]))

    async def serve(self) -> None:
        while line := await asyncio.to_thread(sys.stdin.readline):
            old, self.wiring = self.wiring, Wiring(**json.loads(line))
            for address in self.wiring.routes.keys() - old.routes.keys():
                await asyncio.start_server(partial(self.carry, address), *split(address))
            for writer in [writer for writer, way in self.open.items() if self.wiring.reset and way in old.held]:
                writer.transport.abort()
            async with self.changed:
                self.changed.notify_all()
            print(flush=True)


if __name__ == "__main__":
    asyncio.run(MemberProxy().serve())
