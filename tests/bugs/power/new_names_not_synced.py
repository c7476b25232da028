"""`key new`, `init office`, `member add` and a root's first `network sign` report success before the folder that holds
their new name is synced. A power cut that keeps only what was synced takes the key, the folder or the root's
journal away. --control: the cut keeps all names, as the journal of ext4 would.
"""

import os

from rig.network import Network
from rig.power import Disk
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    office, other = net.offices
    disk_at, root, change, lost = net.home / "disk", net.keys / "root", net.home / "change.roster", {}
    disk_at.mkdir()
    must("roster", "export", "--dir", office.dir, change)
    must("network", "same-owner", change, "operator-1", "operator-2")
    for folder, *command in [
        (disk_at, "key", "new", "--dir", disk_at / "signer"),
        (disk_at, "init", "office", "--dir", disk_at / "office"),
        (
            disk_at,
            "member",
            "add",
            "--dir",
            office.dir,
            "--own-address",
            "127.0.0.1:7701",
            "--address",
            "127.0.0.1:7702",
            "--out",
            disk_at / "member",
        ),
        (root, "network", "sign", change, "--dir", root, "--yes"),
    ]:
        disk = Disk(folder)
        must(*command, **disk.env())
        before = set(os.listdir(folder))
        disk.cut(names=CONTROL)
        lost |= {" ".join(command[:2]): name for name in before - set(os.listdir(folder))}
    return lost and f"gone after exit 0 and a power cut: {lost}"


run(test)
