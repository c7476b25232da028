"""Goma is seized and revoked, and the root's export shows that. A thief of the delegate's key gives Goma nine
successors, more than an entry lists, and then tries that key. The root disowns it since a roster from before, naming
nobody. The key must stay void. --fresh: the root exports after the theft. Control: the thief gives only the nine.
"""

import shutil
import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    shutil.copytree("delegate", "stolen")
    keys = [net.key("key", "new", "--dir", f"k{n}") for n in range(9)]
    for key in keys + ([] if CONTROL else [net.key("key", "show", "--dir", "Goma")]):
        net.cli("delegate", "succeed", "--dir", "stolen", "Goma", "--key", key, must=key in keys)
    net.cli("roster", "update", "--dir", "HQ", "stolen", show=True)
    if "--fresh" in sys.argv:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    done = net.cli(*reissue, "--office", "HQ", show=True)
    need("Published" in done.out, "not published")
    say(net.office_in("HQ", "Goma"))
    net.start("Goma")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return f"the seized Goma reads new mail after the reissue, which said: {done.out!r}"


run(test)
