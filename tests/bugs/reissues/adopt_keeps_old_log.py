"""`key adopt` of a member's data leaves the members' log in the successor's folder, still under the former key, also
after a start. Control: the former office never had members.
"""

import shutil
import time
from pathlib import Path

from rig.deployment import Deployment, post
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    members = ["HQ"] if CONTROL else net.grow("HQ", 2)
    Path("recovery").write_text(net.cli("key", "recovery", "--dir", "HQ").out)
    for i in range(50):
        post("HQ", "Goma", b"x", key=str(i))
    for folder in reversed(members):
        net.stop(folder)
    net.cli("delegate", "succeed", "--dir", "delegate", "HQ", "--key", net.init_office("new"), "--office", "Bunia")
    net.cli("roster", "update", "--dir", "new", "delegate")
    shutil.rmtree("new/data", ignore_errors=True)
    shutil.move("HQ/data", "new/data")

    def files():
        return {p: p.read_bytes() for p in Path("new/data").rglob("*") if p.is_file() and p.suffix != ".json"}

    before = files()
    if net.cli("key", "adopt", "--dir", "new", "--recovery-key", "recovery", must=False, show=True).returncode:
        return None
    net.start("new")
    net.ready("new")
    time.sleep(10)
    kept = {
        str(p): len(b.replace(b"\0", b""))
        for p, b in files().items()
        if before.get(p) == b and len(b.replace(b"\0", b"")) > 1000
    }
    return kept and f"these bytes are as the former key wrote them: {kept}"


run(test)
