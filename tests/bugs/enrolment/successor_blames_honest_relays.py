# Expected to fail at times: no relay tampered
"""A successor that publishes its own key, and has mail to send at its start, makes its recipients count bad shares
against honest operators. Control: the succession is published 8 s before the successor starts.
"""

import re
import time

from rig.deployment import Deployment, api, post, state
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    peers = ["HQ", "Bunia", "Kindu"]
    for folder in ("Goma", *peers):
        net.enrol(folder, "--blocked", "none")
    net.run("Goma", *peers)
    old = "Goma"
    for new in ("Goma-2", "Goma-3", "Goma-4"):
        for folder in peers:
            id = post(old, folder, b"hello")[1]["id"]
            until(lambda: state(old, id)[0] == "delivered", 20, "not delivered", step=0.2)
        time.sleep(4)
        net.stop(old)
        net.cli(
            "delegate",
            "succeed",
            "--dir",
            "delegate",
            "Goma",
            "--key",
            net.init_office(new),
            *(["--office", "HQ"] if CONTROL else []),
        )
        net.cli("roster", "update", "--dir", new, "delegate")
        time.sleep(8 if CONTROL else 0)
        net.start(new)
        old = new
        for folder in peers:
            until(lambda: post(new, folder, bytes(20000))[0] == 202, 20, "not accepted", step=0.2)
        time.sleep(8)
        blamed = {
            folder: re.findall(
                r'bad_shares_total\{operator="(\w+)"\} ([1-9]\d*)', api(folder, "GET", "/metrics")[1].decode()
            )
            for folder in peers
        }
        if any(blamed.values()):
            return f"no relay tampered and no key was stolen, but bad_shares_total is {blamed}"


run(test)
