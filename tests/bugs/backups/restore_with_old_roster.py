"""An office is restored with a roster that was kept before its recipient was enrolled. Nobody has been revoked.

--control: it is restored with its latest roster.
"""

import shutil
import signal
import time

from rig.deployment import Deployment, api, inbox, state
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    shutil.copy("HQ/roster", "kept")
    net.enrol("Camp")
    net.run("HQ", "Camp")
    net.send("HQ", "Camp", b"hello")
    until(lambda: inbox("Camp"), 60, "no first contact")
    net.processes["Camp"].send_signal(signal.SIGSTOP)
    late = api("HQ", "POST", "/v1/messages?to=Camp&deadline_s=5", b"late")[1]["id"]
    waiting = net.send("HQ", "Camp", b"waiting")
    has_passed = within(lambda: state("HQ", late)[0] in ("overdue", "failed"), 60)
    need(has_passed, f"its deadline did not pass in 60 s: it reads {state('HQ', late)}")
    need(state("HQ", late)[0] == "overdue", "it had not left by its deadline")
    net.cli("backup", "--dir", "HQ", "--out", "backup")
    for folder in ("HQ", *net.all_relays()):
        net.stop(folder)
    shutil.rmtree("HQ/data")
    if not CONTROL:
        shutil.copy("kept", "HQ/roster")
    net.cli("restore", "--dir", "HQ", "backup")
    net.start("HQ")
    until(lambda: api("HQ", "GET", "/healthz")[0] == 200, 60, "it did not start")
    time.sleep(2)
    said = [state("HQ", id) for id in (late, waiting)]
    if any(reason == "recipient_revoked" for _, reason, _ in said):
        return f"its mail reads {said}"
    net.processes["Camp"].send_signal(signal.SIGCONT)
    for folder in net.all_relays():
        net.start(folder)
    until(lambda: state("HQ", waiting)[0] == "delivered", 120, "its mail does not go on")


run(test)
