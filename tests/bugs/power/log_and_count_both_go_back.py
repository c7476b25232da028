"""An office of one machine loses power, and with that `redo`, and its disk puts `commits` back as well. No file can
show that it has lost a message. It must say that it may have, and go on as after a restore.

--control: `commits` stays, so the office must refuse to start.
"""

from rig.keeping import starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    office, away = net.offices
    away.stop()
    for _ in range(5):
        office.stop()
        disk = Disk(office.dir)
        office.env = disk.env()
        before = {name: (office.data / name).read_bytes() for name in ["commits", "store.db"]}
        office.start()
        id = office.insist(away, b"note")
        office.kill()
        if (office.data / "store.db").read_bytes() == before["store.db"]:
            break
    else:
        need(False, "a checkpoint always came first")
    disk.cut()
    (office.data / "redo").unlink()
    CONTROL or (office.data / "commits").write_bytes(before["commits"])
    if starts(office) and office.state(id) in ("", "failed") and "goes on as after a restore" not in office.logged():
        return "accepted mail is unknown to its sender, and nothing says that some may be lost"


run(test)
