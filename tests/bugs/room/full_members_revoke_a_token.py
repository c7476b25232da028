"""Each member's whole folder is on a disk that another program fills, and a token is revoked. That program then takes
the members' reserve too. A second revocation may fail, but must say so, and must suspend nothing.
"""

import shutil
import subprocess

from rig.disks import fill
from rig.network import stopped_network
from rig.program import must
from rig.verdict import run, until, within


def test():
    net = stopped_network(2, 3)
    for member in net.members:
        aside = member.dir.rename(net.home / "aside")
        member.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "small", member.dir], check=True)
        shutil.copytree(aside, member.dir, dirs_exist_ok=True)
        shutil.rmtree(aside)
    net.start()
    hub = net.offices[0]
    tokens = [hub.scoped(name, "--can", "read") for name in ("first", "second", "stayer")]

    def answers():
        return {tuple(it.call("GET", "/v1/inbox", token=token.token)[0] for token in tokens) for it in net.members}

    for member in net.members:
        fill(member, 0)
    must("token", "revoke", "--dir", hub.dir, "first")
    if not within(lambda: answers() == {(401, 200, 200)}, 30):
        return f"after a revocation on full disks, the tokens get {answers()}"
    for member in net.members:
        fill(member, 0)
    has_failed = hub.cli("token revoke", "second").returncode
    for filler in [it for member in net.members for it in member.data.glob("filler-*")]:
        filler.unlink()
    if has_failed:
        until(lambda: "no token named" in hub.cli("token revoke", "second").err, 90, "it cannot be repeated")
    if not within(lambda: answers() == {(401, 401, 200)}, 60):
        return f"once the disks have room, the tokens get {answers()}"


run(test)
