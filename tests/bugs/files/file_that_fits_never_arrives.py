"""A file of 90 MiB goes to an office with 140 MiB of room above its reserve. It must arrive. Control: 50 MiB."""

import os
import subprocess

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 140)
    spawn(b.command("recv", "--follow", "--out", net.home / "out"), stdout=subprocess.DEVNULL)
    sent = a.cli(
        "send",
        "--to",
        b.name,
        "--filename",
        "survey.zip",
        "--wait",
        "--timeout",
        240,
        given=os.urandom((50 if CONTROL else 90) * MIB),
        timeout=300,
    )
    note = a.send(b, b"a short note", "&channel=other")
    state = a.json("GET", f"/v1/messages/{note}?wait_s=20")
    print(
        sent.returncode,
        sent.stderr,
        state["state"],
        state.get("reason"),
        free_mib(b),
        "MiB free;",
        len(b.inbox()),
        "in the inbox",
    )
    if sent.returncode:
        return (
            f"the file does not arrive with {free_mib(b)} MiB free, and a note on another channel is {state['state']}"
        )


run(test)
