"""The page sends a file of 36 MiB to two offices that are off, and then letters of 4 MiB to both until the disk refuses
them. Both come back and collect all that they can. All accepted mail must arrive. --control: each letter goes to one
office.
"""

import os
import subprocess

from rig.disks import free_mib, own_disk
from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, SetUpFailed, need, run, say, within


def test():
    net = Network(4, 48)
    a, b, c, d = net.offices
    net.ready()
    own_disk(a, 360)
    b.stop()
    c.stop()
    to = [b] if CONTROL else [b, c]
    need(send_draft(a, draft(a, to, "", [os.urandom(36 * MIB)]))[0] == 204, "the file was refused")
    try:
        while send_draft(a, draft(a, to, "", [os.urandom(4 * MIB)]))[0] == 204:
            pass
    except SetUpFailed as full:
        say(full)
    ids = [it["id"] for it in a.get("/v1/messages")["messages"]]
    say(len(ids), "messages are accepted;", free_mib(a), "MiB free")
    for office in to:
        office.start()
        spawn(office.command("recv", "--follow", "--out", net.home / office.name), stdout=subprocess.DEVNULL)
    if within(lambda: a.fates(ids) == {("collected", None): len(ids)}, 300, 1):
        return None
    note = a.call("POST", f"/v1/messages?to={d.name}&priority=urgent", b"help")[0]
    return (
        f"accepted mail stays {a.fates(ids)} with {free_mib(a)} MiB free; an urgent note to a third office gets {note}"
    )


run(test)
