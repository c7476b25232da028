"""An office of three members is given a new key through itself. After the next restart it must still show its inbox
and give a backup, and must accept no mail. Control: the change is published through another office.
"""

from pathlib import Path

from rig.deployment import Deployment, api, inbox, post
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    members = net.grow("HQ")
    for i in range(30):
        post(members[i % 3], "Goma", b"out")
        post("Bunia", "HQ", b"in")
    until(lambda: len(inbox("HQ")) == 30, 20, "not delivered", step=0.2)
    through = "Bunia" if CONTROL else "HQ"
    net.cli("delegate", "succeed", "--dir", "delegate", "HQ", "--key", net.init_office("new"), "--office", through)
    net.cli("roster", "update", "--dir", "new", "delegate")
    until(lambda: net.office_in("Bunia", "HQ") == net.office_in("new", "HQ"), 10, "not published", step=0.2)
    for folder in members:
        net.processes[folder].kill()
    for folder in members:
        net.stop(folder)
        net.start(folder)
    if not within(lambda: any(len(inbox(folder)) == 30 for folder in members), 60, step=0.2):
        return "no member shows the inbox: " + Path("HQ.log").read_text().splitlines()[-1]
    if not within(lambda: not net.cli("backup", "--dir", "HQ", "--out", "backup", must=False).returncode, 30):
        return "it gives no backup"
    if not CONTROL and (status := api("HQ", "POST", "/v1/messages?to=Goma", b"late")[0]) != 403:
        return f"a send under the replaced key gets {status}"


run(test)
