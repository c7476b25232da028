"""On a disk of 256 MiB, bulletins are accepted for two offices that are off: one of 8 MiB, and then small ones until
507. Both come back and collect. All must arrive. --control: plain messages to one of them.
"""

import os
import subprocess

from rig.disks import free_mib, small_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Network(3, 48)
    a, b, c = net.offices
    net.ready()
    a.stop()
    small_disk(a, 256)
    a.start()
    a.ready()
    b.stop()
    c.stop()
    path = f"/v1/messages?to={b.name}" if CONTROL else "/v1/bulletins"
    need(a.call("POST", path, os.urandom(8 * MIB))[0] == 202, "refused")
    while a.call("POST", path, os.urandom(MIB))[0] == 202:
        pass
    ids = [it["id"] for it in a.get("/v1/messages")["messages"]]
    say(len(ids), "messages are accepted;", free_mib(a), "MiB free")
    for office in (b, c):
        office.start()
        spawn(office.command("recv", "--follow", "--out", net.home / office.name), stdout=subprocess.DEVNULL)
    if not within(lambda: a.fates(ids) == {("collected", None): len(ids)}, 300, 1):
        return f"accepted mail stays {a.fates(ids)} with {free_mib(a)} MiB free"


run(test)
