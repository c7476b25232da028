# Expected to fail: is unknown after the upgrade
"""0.4's upgrade from 0.2 is killed just as its copy is complete. 0.2 is put back and accepts mail, and then this
version starts. --control: the copy was never complete.
"""

import shutil

from rig.disks import root_page
from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run

OLD, LATER = release("0.2"), release("0.4")


def test():
    a, away, *_ = Network(program=OLD).offices
    a.ready()
    away.stop()
    a.send(away, b"before")
    a.stop()

    # The folder as that kill leaves it: the old files untouched, and the upgraded ones beside them.
    copy = a.at(shutil.copytree(a.dir, a.dir.with_name("copy")))
    copy.start(program=LATER)
    copy.stop()
    root_page(copy, "sent")
    (a.data / "rebuilt").mkdir()
    for name in ["bodies"] if CONTROL else ["bodies", "store.db"]:
        (copy.data / name).rename(a.data / "rebuilt" / name)

    a.start(program=OLD)
    id = a.send(away, b"between")
    a.stop()
    a.start()
    if a.call("GET", f"/v1/messages/{id}")[0] == 404:
        return "a message that 0.2 accepted is unknown after the upgrade"


run(test)
