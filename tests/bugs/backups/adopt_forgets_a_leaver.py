"""As restore_forgets_a_leaver.py, but a successor adopts the former office's `data`. Omar has left. A letter to him
must still be private, or a reply could reach a namesake.

--control: the successor restores a backup.
"""

import re
import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    hub, field = net.offices
    hub.scoped("omar", "--can", "send,read", "--read-channel", "omar")
    must("token", "revoke", "--dir", hub.dir, "omar")
    id = deliver(field, hub, b"Your last pay.", "&channel=omar")
    need(hub.json("GET", f"/v1/mail/{id}")["private"], "the letter was never private")
    must("backup", "--dir", hub.dir, "--out", net.home / "backup")
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    if CONTROL:
        must("restore", "--dir", successor.dir, "--recovery-key", recovery, net.home / "backup")
    else:
        shutil.rmtree(successor.data)
        hub.data.rename(successor.data)
        must("key", "adopt", "--dir", successor.dir, "--recovery-key", recovery)
    successor.configure(f'api = "{successor.address}"')
    successor.token = (successor.dir / "token").read_text().strip()
    successor.start()
    if not successor.json("GET", f"/v1/mail/{id}")["private"]:
        return "the letter to Omar is not private at the successor"


run(test)
