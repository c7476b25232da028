"""Fifty small drafts that name large files make one listing take over a gigabyte."""

import os
import re
from pathlib import Path

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network()
    net.ready()
    office = net.offices[0]
    office.stop()
    office.configure("memory_mb = 64")
    office.start()
    token = (
        office.cli("token create", "clerk", "--can", "send", "--channel", "pay", "--outbox-mb", "1")
        .stdout.decode()
        .strip()
    )

    def peak():
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{office.pid}/status").read_text())[1]) >> 10

    before = peak()
    for _ in range(50):
        files = [
            {"id": os.urandom(16).hex(), "name": "a", "type": None, "bytes": 1 if CONTROL else 2 << 30}
            for _ in range(100)
        ]
        letter = {
            "to": [],
            "subject": "",
            "text": "",
            "channel": "pay",
            "urgent": False,
            "bulletin": False,
            "files": files,
            "replaces": None,
        }
        office.call(
            "PUT",
            f"/v1/mail/{os.urandom(16).hex()}",
            {"letter": letter, "version": {"editor": "e", "count": 1}, "based_on": None},
            token=token,
        )
    status, answer = office.call("GET", "/v1/mail?folder=drafts", token=token, timeout=100)
    if office.is_dead():
        return "the office died"
    print(f"the list gave {status} with {len(answer)} bytes; peak memory {before} MB before, {peak()} MB after")
    if peak() - before > 256:
        return f"one request took an office with memory_mb = 64 from {before} MB to {peak()} MB"


run(test)
