"""The anchor HQ is cut off with Goma, Bunia and three operators of eight. On the quorum's side its role is then taken
away by something other than `delegate anchor`, and Bunia is revoked. HQ knows of neither, and goes on vouching, so the
revocation must not read "Published" until `end_wait` has run.

--control: HQ keeps its role.
"""

import shutil
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, within


def rotate(net):
    net.draft_rotation("early.roster")
    net.cli("roster", "update", "--dir", "Wau", "early.roster", must=False, show=True, timeout=200)
    return "new-delegate"


def heal(_net, _delegate):
    sh("ip", "link", "set", "v0", "up")


def leaks(take_role, end_wait=heal):
    """`take_role` has `backup` and `early.roster`, from before HQ was named. It gives the delegate's folder."""
    net, there, operators = Deployment(), island(), [f"op{number}" for number in range(8)]
    net.found(operators, 3, host=lambda name: "10.9.0.2" if name in operators[:3] else "10.9.0.1")
    net.prefix = dict.fromkeys(("HQ", "Goma", "Bunia", *net.all_relays()[:9]), there)
    offices = "HQ", "Goma", "Bunia", "Wau"
    for folder in offices:
        net.enrol(folder)
    shutil.copytree("delegate", "backup")
    net.cli("roster", "export", "--dir", "delegate", "early.roster")
    net.name_anchor("#0")
    net.run(*offices)
    net.on_duty("HQ")
    sh("ip", "link", "set", "v0", "down")
    delegate = "delegate" if CONTROL else take_role(net)

    def is_published():
        revoke = net.cli("delegate", "revoke", "--dir", delegate, "#2", "--office", "Wau", must=False, show=True)
        need(revoke.returncode in (0, 5), revoke.err)
        return revoke.returncode == 0

    if not is_published():
        end_wait(net, delegate)
        return None if within(is_published, 180) else f"never published: {net.status('Wau')['why_unpublished']}"
    time.sleep(120)
    net.send("Goma", "Bunia", b"secret")
    if within(lambda: net.recv("Bunia"), 40, 0.5):
        return 'two minutes after "Published", the seized office read new mail, on the word of an anchor with no role'
    return 'it read "Published", though the anchor lacks it'
