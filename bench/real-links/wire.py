"""The field office's access link: real IP packets between two TUN devices, delayed, lost and filtered here."""

import fcntl
import os
import random
import select
import struct
import threading
import time
from collections import deque
from dataclasses import dataclass, field

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
TCP, SYN = 6, 0x02


def open_tun(name: str) -> int:
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
    return tun


@dataclass
class Conditions:
    """The same both ways, unless the uplink has its own rate. They can be changed at any time."""

    kbit_s: float = 8000
    uplink_kbit_s: float | None = None
    round_trip_s: float = 0.06
    loss: float = 0
    buffer_s: float = 1
    carries_ipv6: bool = True
    # The only TCP ports that the office may dial.
    open_ports: set[int] | None = None
    # As an address translator does, forget a connection that has been idle for this long.
    forgets_after_s: float = float("inf")


@dataclass
class Direction:
    source: int
    target: int
    free_at: float = 0
    carried_bytes: int = 0
    # Packets that found the queue full, and connections that were begun.
    overflows: int = 0
    dials: int = 0
    on_the_way: deque[tuple[float, bytes]] = field(default_factory=deque)


class Wire:
    def __init__(self, office: int, internet: int, conditions: Conditions) -> None:
        self.conditions = conditions
        self.up, self.down = Direction(office, internet), Direction(internet, office)
        self._used_at: dict[tuple[int, int], float] = {}
        self._random = random.Random(1)
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self) -> None:
        directions = (self.up, self.down)
        while True:
            due = min((each.on_the_way[0][0] for each in directions if each.on_the_way), default=time.monotonic() + 1)
            ready = select.select([self.up.source, self.down.source], [], [], max(0, due - time.monotonic()))[0]
            for each in directions:
                if each.source in ready:
                    self._take(each, os.read(each.source, 2048))
                while each.on_the_way and each.on_the_way[0][0] <= time.monotonic():
                    os.write(each.target, each.on_the_way.popleft()[1])

    def _take(self, direction: Direction, packet: bytes) -> None:
        now, conditions = time.monotonic(), self.conditions
        if not self._lets_through(direction, packet, now):
            return
        if direction.free_at > now + conditions.buffer_s:
            direction.overflows += 1
            return
        kbit_s = (conditions.uplink_kbit_s if direction is self.up else None) or conditions.kbit_s
        direction.free_at = max(direction.free_at, now) + len(packet) * 8e-3 / kbit_s
        direction.carried_bytes += len(packet)
        if self._random.random() >= conditions.loss:
            direction.on_the_way.append((direction.free_at + conditions.round_trip_s / 2, packet))

    def _lets_through(self, direction: Direction, packet: bytes, now: float) -> bool:
        if packet[0] >> 4 == 6:
            return self.conditions.carries_ipv6
        if packet[9] != TCP:
            return True
        source, target, flags = struct.unpack_from("!HH9xB", packet, (packet[0] & 15) * 4)
        ports = (source, target) if direction is self.up else (target, source)
        if self.conditions.open_ports is not None and ports[1] not in self.conditions.open_ports:
            return False
        if not flags & SYN and now > self._used_at.get(ports, now) + self.conditions.forgets_after_s:
            return False
        direction.dials += bool(flags & SYN) and ports not in self._used_at
        self._used_at[ports] = now
        return True
