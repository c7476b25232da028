#!/usr/bin/env python3
"""An HTTP CONNECT proxy to loopback, on an inherited listening socket. Pausing it cuts its office off."""

import asyncio
import socket
import sys
from contextlib import closing, suppress


async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with closing(sink), suppress(OSError):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()


async def tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError, EOFError):
        target = (await reader.readuntil(b"\r\n\r\n")).split()[1]
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(target.rpartition(b":")[2]))
        except OSError:
            writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
            return
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))


async def serve(listener: socket.socket) -> None:
    await (await asyncio.start_server(tunnel, sock=listener, backlog=1024)).serve_forever()


if __name__ == "__main__":
    asyncio.run(serve(socket.socket(fileno=int(sys.argv[1]))))
