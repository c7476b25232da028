"""Omar leaves before a backup, and Bea after it. The disk is lost, and the backup is restored into a copy of the folder
from before either had a link. Letters to them must still be private, or a reply could reach a namesake.

--control: the folder keeps `revocations`.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    net.ready()
    hub, field = net.offices
    for name, option in ("omar", "--read-channel"), ("bea", "--read-channel"), ("forms", "--channel"):
        hub.scoped(name, "--can", "send,read", option, name)
    must("token", "revoke", "--dir", hub.dir, "omar")
    must("backup", "--dir", hub.dir, "--out", net.home / "backup")
    must("token", "revoke", "--dir", hub.dir, "bea")
    hub.stop()
    shutil.rmtree(hub.data)
    if not CONTROL:
        shutil.rmtree(hub.dir / "revocations")
    must("restore", "--dir", hub.dir, net.home / "backup")
    hub.start()
    hub.ready()
    for name, is_private in ("omar", True), ("bea", True), ("forms", False):
        id = deliver(field, hub, b"Your last pay.", f"&channel={name}")
        if hub.json("GET", f"/v1/mail/{id}")["private"] != is_private:
            return f"`private` is not {is_private} for a letter to {name}"


run(test)
