"""A block of parity is forty times a note of 100 bytes. Such notes must take under 2 KB each in a backup, and on the
links between members, as they are stored and as they are read.

--control: each note has 20 KB, goes to two holders, and may take 60 KB.
"""

import os
import re
import subprocess

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, need, run, say

COUNT, SIZE, MOST = (400, 20_000, 60_000) if CONTROL else (1000, 100, 2000)


def bytes_between(ports):
    """All that both ends of the connections to these ports have received."""
    chosen = " or ".join(f"sport = :{port} or dport = :{port}" for port in ports)
    sockets = subprocess.run(["ss", "-tin", chosen], capture_output=True, check=True, text=True).stdout
    return sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))


def test():
    net = Group(members=5, offices=3)
    hub, away, field = net.offices
    net.ready()
    ports = [row["address"].split(":")[1] for row in net.healthy()["members"]]
    away.stop()
    notes = [({}, os.urandom(SIZE)) for _ in range(COUNT)]
    start = bytes_between(ports)
    hub.batch(away, notes)
    costs = {"storing": bytes_between(ports) - start}
    must("backup", "--dir", hub.dir, "--out", net.home / "backup")
    costs["a backup"] = (net.home / "backup").stat().st_size
    field.await_state(field.batch(hub, notes)[-1], "delivered")
    start = bytes_between(ports)
    for member in net.members:
        need(member.call("GET", "/v1/inbox/bodies?limit=1000")[0] == 200, "the inbox cannot be read")
    # Two of the five have each note.
    costs["reading"] = (bytes_between(ports) - start) // 3
    say(costs := {what: cost // COUNT for what, cost in costs.items()})
    need(min(costs.values()) > SIZE // 2, "the bytes are not counted")
    if max(costs.values()) > MOST:
        return f"a note of {SIZE} bytes takes {costs}"


run(test)
