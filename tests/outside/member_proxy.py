#!/usr/bin/env python3
"""Carries the connections between an office's members, and slows or holds up the bytes from one to another.

Each line of its input replaces its `Wiring`, and is answered with an empty line.
"""

import asyncio
import json
import os
import socket
import struct
import sys
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
SLOW_BYTES_A_SECOND = 100_000  # On each connection, so small requests pass large ones.


@dataclass
class Wiring:
    routes: dict[str, tuple[str, str]] = field(default_factory=dict)  # An address: who is behind it, and where.
    pids: dict[str, int] = field(default_factory=dict)
    held: list[list[str]] = field(default_factory=list)  # From whom to whom.
    slow: list[list[str]] = field(default_factory=list)
    reset: bool = False  # Ends the connections that were held, with what they held.


def inode_of(local: tuple[str, int], remote: tuple[str, int]) -> int:
    """Of that TCP socket, by sock_diag(7): reading /proc/net/tcp takes seconds under load."""
    ends = struct.pack("!HH16s16s", local[1], remote[1], socket.inet_aton(local[0]), socket.inet_aton(remote[0]))
    request = struct.pack("BBxxi36sIii", socket.AF_INET, socket.IPPROTO_TCP, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        return int.from_bytes(kernel.recv(4096)[84:88], sys.byteorder)


def split(address: str) -> tuple[str, int]:
    host, _, port = address.partition(":")
    return host, int(port)


def dialler(writer: asyncio.StreamWriter, pids: dict[str, int]) -> str:
    """All dial from one address, so the kernel is asked whose socket the far end is."""
    far_end = f"socket:[{inode_of(writer.get_extra_info('peername'), writer.get_extra_info('sockname'))}]"
    for name, pid in pids.items():
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{descriptor}") == far_end:
                        return name
    return ""


class MemberProxy:
    def __init__(self) -> None:
        self.wiring = Wiring()
        self.changed = asyncio.Condition()
        self.open: dict[asyncio.StreamWriter, list[str]] = {}
        self.ways: dict[asyncio.StreamWriter, tuple[list[str], list[str]]] = {}  # There and back, by the near end.

    async def passage(self, way: list[str]) -> None:
        async with self.changed:
            await self.changed.wait_for(lambda: way not in self.wiring.held)

    async def pump(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: list[str]) -> None:
        self.open[sink] = way
        with closing(sink), suppress(OSError):
            while not sink.is_closing():
                data = await source.read(SLOW_BYTES_A_SECOND // 50 if way in self.wiring.slow else 1 << 18)
                if way in self.wiring.slow:
                    await asyncio.sleep(len(data) / SLOW_BYTES_A_SECOND)
                await self.passage(way)
                if not data:
                    break
                sink.write(data)
                await sink.drain()
        del self.open[sink]

    async def carry(self, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            far, listen = self.wiring.routes[address]
            there, back = self.ways[writer] = ["", far], [far, ""]
            await self.name_dialler(writer, there, back)
            far_reader, far_writer = await asyncio.open_connection(*split(listen))
            await asyncio.gather(self.pump(reader, far_writer, there), self.pump(far_reader, writer, back))
        self.ways.pop(writer, None)

    async def name_dialler(self, writer: asyncio.StreamWriter, there: list[str], back: list[str]) -> None:
        """On another thread: a busy machine can take seconds over many of these, and all members would fall silent."""
        with suppress(OSError):
            if not there[0] and (near := await asyncio.to_thread(dialler, writer, self.wiring.pids)):
                there[0] = back[1] = near

    async def serve(self) -> None:
        while line := await asyncio.to_thread(sys.stdin.readline):
            old, self.wiring = self.wiring, Wiring(**json.loads(line))
            # A member that has just started may dial before its pid is known here, and would escape every cut.
            await asyncio.gather(*(self.name_dialler(writer, *ways) for writer, ways in self.ways.items()))
            for address in self.wiring.routes.keys() - old.routes.keys():
                await asyncio.start_server(partial(self.carry, address), *split(address))
            for writer in [writer for writer, way in self.open.items() if self.wiring.reset and way in old.held]:
                writer.transport.abort()
            async with self.changed:
                self.changed.notify_all()
            print(flush=True)


if __name__ == "__main__":
    asyncio.run(MemberProxy().serve())
