# Expected to fail: the old relay's key still holds the slot
"""`operator replace` on the relay's own host, with the guide's usual folder, reports success and keeps the old key.
Control: a new folder.
"""

import re

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")

    def keys():
        return {r["name"]: r["key"] for r in net.json("roster", "show", "HQ")["relays"]}

    old = keys()["north-0"]
    net.stop("north-r0")
    folder = "fresh" if CONTROL else "north-r0"
    r = net.cli(
        "operator",
        "replace",
        "--dir",
        "north",
        "north-0",
        "--relay-dir",
        folder,
        "--office",
        "HQ",
        must=False,
        show=True,
    )
    if (
        r.returncode == 0
        and keys()["north-0"] == old
        and not re.search("already|same key|unchanged|nothing changed", r.out + r.err, re.I)
    ):
        return "replace exited 0 and said 'Published', and the old relay's key still holds the slot"


run(test)
