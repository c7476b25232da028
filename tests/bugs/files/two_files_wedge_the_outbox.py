"""Two large files are sent to one office at once. Each fits that recipient's part of the outbox, and both do not.

--control: one file after the other.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    (a, b), out = net.offices, net.home / "out"
    a.restart("outbox_mb = 160")  # So 40 MiB for one recipient.
    b.greet(a)
    spawn(b.command("recv", "--follow", "--out", out))
    for name in "xy":
        (net.home / name).write_bytes(os.urandom(36 * MIB))

    def saved():
        return sorted(it.name for it in out.glob("[xy]"))

    def send_the_rest():
        missing = [name for name in "xy" if name not in saved()][: 1 if CONTROL else 2]
        sends = [spawn(a.command("send", "--to", b.name, "--key", name, net.home / name)) for name in missing]
        for send in sends:
            send.wait()
        return not missing

    if not within(send_the_rest, 120, 3):
        return f"after two minutes of repeats the recipient has {saved()}"


run(test)
