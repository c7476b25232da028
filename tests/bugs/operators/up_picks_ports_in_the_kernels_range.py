"""The kernel's range of local ports starts below 32768. While an office from `up` is down, outgoing connections are
made.

--control: the range is the usual one.
"""

import socket
from pathlib import Path

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("32768 60999" if CONTROL else "10240 45000")
    (office,) = Network(offices=1).offices
    office.stop()
    port, server = int(office.address.split(":")[1]), socket.create_server(("127.0.0.1", 7000))
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    with socket.socket() as outgoing:
        # Stands for the connection to which the kernel sooner or later gives that port.
        outgoing.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        outgoing.bind(("127.0.0.1", port if low <= port <= high else 0))
        outgoing.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
        outgoing.connect(server.getsockname())
        office.launch()
        until(lambda: office.is_dead() or office.serves(), 60, "the office neither serves nor exits")
    if office.is_dead():
        return f"the office cannot start again: {office.last_words()}"


run(test)
