"""A bulletin waits for three offices that are off. A rotation that was drafted on an older file leaves them out, and
the bulletin is cancelled. The new key then adopts the three, and they must not get it. Control: the cancel comes before
the rotation.
"""

import time

from rig.deployment import Deployment, api
from rig.verdict import CONTROL, run, say, until


def test():
    net, late = Deployment(), ("Goma", "Beni", "Juba")
    net.found()
    for folder in ("HQ", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    for folder in late:
        net.enrol(folder, "--office", "HQ")
    status, receipt = api("HQ", "POST", "/v1/bulletins", b"withdrawn")
    say(status, receipt)
    until(lambda: net.recv("Bunia"), 20, "Bunia got nothing", 0.3)
    if CONTROL:
        net.cli("cancel", "--dir", "HQ", receipt["id"], must=False, show=True)
    net.rotate("change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate", show=True)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True)
    say(api("HQ", "GET", f"/v1/bulletins/{receipt['id']}"))
    net.cli("cancel", "--dir", "HQ", receipt["id"], must=False, show=True)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True)
    for folder in late:
        net.start(folder)
    time.sleep(30)
    say(api("HQ", "GET", f"/v1/bulletins/{receipt['id']}"))
    if readers := [folder for folder in late if net.recv(folder)]:
        return f"{readers} got a bulletin that was cancelled while they were off"


run(test)
