# Expected to fail: alone opens its mail
"""An office with the default settings is seized, and a copy of its folder is started.

--control: its key was locked under a secret that is kept elsewhere.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    id = a.send(b, b"the convoy leaves at dawn")
    a.await_state(id, "delivered")
    b.stop()
    if CONTROL:
        must("key", "lock", "--dir", b.dir, "--key-file", net.home / "secret")
        (net.home / "secret").unlink()
    seized = b.at(shutil.copytree(b.dir, net.home / "seized"))
    seized.launch()
    until(lambda: seized.is_dead() or seized.serves(), 60, "the copy neither serves nor exits")
    if b"convoy" in seized.call("GET", f"/v1/inbox/{id}")[1]:
        return "an office's folder alone opens its mail"


run(test)
