"""A message in the inbox goes bad beyond its parity, and its sender has been restored from an earlier backup. No copy
is left, so the reader must not be told to wait for one.

--control: the sender is not restored, and the message comes again.
"""

import os
import shutil

from rig.disks import flip
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    must("backup", "--dir", a.dir, "--out", net.home / "backup")
    a.await_state(id := a.send(b, os.urandom(200_000)), "delivered")
    if not CONTROL:
        a.stop()
        shutil.rmtree(a.data)
        must("restore", "--dir", a.dir, net.home / "backup")
        a.start()
        a.ready()
    b.stop()
    flip(b, len((b.data / "bodies").read_bytes().rstrip(b"\0")) - 100_000)
    b.start()
    until(lambda: b.call("GET", f"/v1/inbox/{id}") and b.said("in the inbox is damaged"), 30, "it is not damaged")
    a.await_state(a.insist(b, b"they are in touch", "&channel=other"), "delivered")
    if CONTROL:
        return None if within(lambda: b.call("GET", f"/v1/inbox/{id}")[0] == 200, 40, 0.5) else "it does not come again"
    for said in b.call("GET", f"/v1/inbox/{id}")[1].decode(), b.cli("recv", "--out", "mail").err:
        if "later," in said or "try later" in said or "still has it" not in said:
            return f"a damaged message that its sender no longer has is promised to come again: {said}"


run(test)
