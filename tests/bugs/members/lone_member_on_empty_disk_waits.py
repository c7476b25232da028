"""An office is down to one member, which loses its `data`. It must start, or say what to do. --control: a plain office
does.
"""

import shutil
from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    if not CONTROL:
        addresses = "--own-address", net.address(), "--address", net.address(), "--api", net.address()
        net.cli("member", "add", "--dir", "HQ", *addresses, "--out", "unused")
        net.cli("member", "remove", "2", "--dir", "HQ")
        until(lambda: "has_company = false" in Path("HQ/member.toml").read_text(), 20, "it is not alone")
    net.stop("HQ")
    shutil.rmtree("HQ/data")
    net.start("HQ")
    if not CONTROL:
        until(lambda: "members_not_found" in str(net.json("doctor", "--dir", "HQ")), 60, "`doctor` names no problem", 1)
        if "delete member.toml" not in (advice := net.cli("doctor", "--dir", "HQ", must=False).out):
            return f"it never serves, and `doctor` advises only what is already so: {advice}"
        net.stop("HQ")
        Path("HQ/member.toml").unlink()
        net.start("HQ")
    if not within(lambda: net.status("HQ").get("can_send"), 60, 1):
        return "it does not start empty"


run(test)
