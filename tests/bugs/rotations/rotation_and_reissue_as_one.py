"""One operator is cut off with one office. `reissue --office` hands in the delegate's rotation and the new list
together, and says "Published". The retired key then revokes HQ through the office that is cut off. No node may hold
that once the cut has healed. A rotation that is handed in alone must retire the old key as well. Control:
the old key signs nothing.
"""

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, until, within


def test():
    net, there = Deployment(), island()
    net.found(("north", "south", "east", "west"), host=lambda name: "10.9.0.2" if name == "north" else "10.9.0.1")
    net.prefix = dict.fromkeys(("Bunia", *net.relays["north"]), there)
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    until(lambda: net.status("Bunia")["links_up"] == len(net.all_relays()), 60, "Bunia lacks links", 0.2)
    sh("ip", "link", "set", "v0", "down")

    def draft_rotation(folder):
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", folder))
        net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
        net.cli("roster", "update", "--dir", folder, "change.roster")

    draft_rotation("new-delegate")
    reissue = net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True, timeout=200)
    need("Published through" in reissue.out, "the reissue was not published")
    if not CONTROL:
        net.revoke_unpublished("--dir", "delegate", "HQ", "--out", "late.roster")
        net.cli("roster", "update", "--dir", "Bunia", "late.roster", show=True, timeout=200)
        until(lambda: net.office_in("north-r0", "HQ")["revoked"], 60, "the cut-off relays lack the revocation", 0.5)
    sh("ip", "link", "set", "v0", "up")

    def has_hq(folder):
        return net.json("roster", "show", folder)["charter"] == 2 and not net.office_in(folder, "HQ")["revoked"]

    if not within(lambda: all(map(has_hq, ("Bunia", "Goma", *net.all_relays()))), 120, 1):
        return "a retired key's revocation stands after the reissue"
    net.send("Bunia", "HQ", b"report")
    if not within(lambda: net.recv("HQ"), 120, 0.5):
        return "HQ gets no mail"

    draft_rotation("third-delegate")
    alone = net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True, timeout=200)
    net.revoke_unpublished("--dir", "new-delegate", "HQ", "--out", "later.roster")
    net.cli("roster", "update", "--dir", "Goma", "later.roster", must=False, show=True, timeout=200)
    if "Published through" not in alone.out or net.office_in("Goma", "HQ")["revoked"]:
        return "a rotation alone does not retire the old key"


run(test)
