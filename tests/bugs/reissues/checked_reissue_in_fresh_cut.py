# Takes minutes.
"""HQ is cut off with a third of each operator's relays. On the larger side the old delegate key revokes Goma, which
reads "Published". At HQ the key is rotated and reissues with --office. The cut heals. Control: that is done 30 s into
the cut.
"""

import itertools
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, within


def test():
    net, there = Deployment(), island()
    hosts = itertools.cycle(("10.9.0.2", "10.9.0.1", "10.9.0.1"))
    net.found(["north", "south", "east", "west"], 9, host=lambda _: next(hosts))
    net.prefix = dict.fromkeys(("HQ", *net.all_relays()[::3]), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    time.sleep(15)
    sh("ip", "link", "set", "v0", "down")
    time.sleep(30 if CONTROL else 3)
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#1", "--office", "Bunia", show=True)
    need("Published through" in revoke.out, "not published")
    net.rotate("change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True, timeout=200)
    time.sleep(20)
    sh("ip", "link", "set", "v0", "up")
    time.sleep(45)
    say({it: net.office_in(it, "Goma")["revoked"] for it in ("HQ", "Bunia")})
    net.cli("roster", "update", "--dir", "Goma", "new-delegate", must=False)
    net.send("Bunia", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
        return 'after the cut, a revocation that was "Published" is undone, and the seized office reads new mail'


run(test)
