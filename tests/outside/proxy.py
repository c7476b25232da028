#!/usr/bin/env python3
"""An HTTP CONNECT proxy to loopback, on an inherited listening socket. Pausing it cuts its office off.

All of an office's frames pass through it, and it must not become a slow link on a busy machine. So it polls its
sockets itself, which takes a fraction of the time that asyncio's streams do.
"""

import select
import socket
import sys
from dataclasses import dataclass

CHUNK = 1 << 18


@dataclass
class End:
    own: socket.socket
    other: "End | None" = None
    unsent: bytes = b""  # What `own` has yet to take. Until there is an `other`, the request so far.


class Tunnels:
    def __init__(self, listener: socket.socket) -> None:
        self.listener, self.poll, self.ends = listener, select.epoll(), dict[int, End]()
        self.poll.register(listener, select.EPOLLIN)

    def add(self, own: socket.socket) -> End:
        own.setblocking(False)
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.poll.register(own, select.EPOLLIN)
        return self.ends.setdefault(own.fileno(), End(own))

    def close(self, end: End) -> None:
        for each in filter(None, (end, end.other)):
            del self.ends[each.own.fileno()]
            each.own.close()

    def connect(self, near: End) -> None:
        port, near.unsent = int(near.unsent.split()[1].rpartition(b":")[2]), b""
        try:
            far = self.add(socket.create_connection(("127.0.0.1", port)))
        except OSError:
            near.own.send(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
            raise
        near.other, far.other = far, near
        near.own.send(b"HTTP/1.1 200 OK\r\n\r\n")

    def write(self, end: End, data: bytes) -> None:
        """Its other end is not read while it has bytes left."""
        was_full = bool(end.unsent)
        try:
            end.unsent = data[end.own.send(data) :]
        except BlockingIOError:
            end.unsent = data
        if end.other and was_full != bool(end.unsent):
            for each, other in (end, end.other), (end.other, end):
                self.poll.modify(each.own, select.EPOLLOUT * bool(each.unsent) | select.EPOLLIN * (not other.unsent))

    def serve(self, end: End, events: int) -> None:
        if events & select.EPOLLOUT:
            self.write(end, end.unsent)
        if events & ~select.EPOLLOUT:
            if not (data := end.own.recv(CHUNK)):
                raise ConnectionResetError
            if end.other:
                self.write(end.other, end.other.unsent + data)
                return
            end.unsent += data
            if end.unsent.endswith(b"\r\n\r\n"):
                self.connect(end)

    def run(self) -> None:
        while True:
            # By end and not by number, since a number that is closed in this round may be given out again.
            for end, number, events in [(self.ends.get(number), number, events) for number, events in self.poll.poll()]:
                try:
                    if end is None:
                        self.add(self.listener.accept()[0])
                    elif self.ends.get(number) is end:
                        self.serve(end, events)
                except OSError:
                    if end:
                        self.close(end)


if __name__ == "__main__":
    Tunnels(socket.socket(fileno=int(sys.argv[1]))).run()
