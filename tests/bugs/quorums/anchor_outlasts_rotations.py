"""Rotations on exports from before a change of anchor. An anchor of three members loses its role, and is
adopted again. Then it is stopped and replaced, and a take-over that drops that word must not make it the anchor again.
"""

import signal

from rig.deployment import Deployment
from rig.verdict import run


def test():
    net = Deployment()
    net.found(each=3)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    members = net.grow("Goma")

    def publishes(verb, delegate, *more):
        done = net.cli("delegate", verb, "--dir", delegate, "--office", "HQ", *more, must=False, show=True)
        return "Published through" in done.out

    net.cli("roster", "export", "--dir", "HQ", "first.roster")
    net.name_anchor("Goma", "--office", "HQ")
    net.on_duty("Goma")
    if "Published through" not in net.rotate("first.roster", folder="second").out:
        return "an anchor that runs holds up the rotation that erases its role"
    publishes("take-over", "second")
    if not publishes("take-over", "second", "--adopt", "Goma"):
        return "the anchor's adoption is not published"
    net.on_duty("Goma")

    net.cli("roster", "export", "--dir", "HQ", "second.roster")
    for member in members:
        net.stop(member, signal.SIGKILL)
    publishes("anchor", "second", "HQ", "--former-is-stopped")
    net.on_duty("HQ")
    net.rotate("second.roster", folder="third")
    publishes("take-over", "third")
    if not publishes("take-over", "third", "--adopt", "HQ", "--drop-rest") or not publishes("revoke", "third", "Bunia"):
        return f"a stopped anchor holds changes up: {net.status('HQ')['why_unpublished']}"
    net.on_duty("HQ")


run(test)
