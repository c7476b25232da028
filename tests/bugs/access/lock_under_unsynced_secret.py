"""`key lock` makes the locked key durable and erases the clear one, but does not sync the secret that it was given.
After a power cut (or once the stick is pulled) nothing opens the office. --control: the secret was synced
beforehand.
"""

import os

from rig.network import Network
from rig.power import Disk
from rig.program import must
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    office, away = net.offices
    away.stop()
    id = office.send(away, b"accepted, and still queued")
    office.stop()
    machine = net.home / "machine"
    (machine / "stick").mkdir(parents=True)
    office = office.at(office.dir.rename(machine / "office"))
    disk, secret = Disk(machine), machine / "stick" / "secret"
    secret.write_text(os.urandom(32).hex())
    if CONTROL:
        disk.sync_all()
    print(must("key", "lock", "--dir", office.dir, "--key-file", secret, **disk.env()))
    disk.cut(names=True)
    process = office.launch()
    within(lambda: process.poll() is not None or office.serves(), 20)
    if not office.state(id):
        return (
            f"after `key lock` exited 0 and the power failed, the key and all mail are lost: {office.logged().strip()}"
        )


run(test)
