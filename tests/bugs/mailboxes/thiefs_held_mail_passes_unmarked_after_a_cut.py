"""Goma's satellite line is down. The delegate imports 3,000 offices. Bunia is seized, has a note held for Goma, and is
revoked, which is published. When the line is back, Goma opens that parcel while it still fetches the roster, and a
reader that waits gets it with `sender_revoked: false`. Control: Goma is restarted too, and drops the note.
"""

import subprocess
import sys
import time
from pathlib import Path

from rig.deployment import Deployment, api, state
from rig.node import configure
from rig.verdict import CONTROL, run, until


def open_line():
    code = "import threading; from rig.proxy import far_proxy; far_proxy(7599, 0.3); threading.Event().wait()"
    return subprocess.Popen([sys.executable, "-B", "-c", code])


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.cli("delegate", "mailbox", "--dir", "delegate", "HQ", "--for-all")
    configure("Goma", 'mailbox = "HQ"', 'proxy = "http://127.0.0.1:7599"')
    line = open_line()
    net.run("HQ", "Bunia", "Goma")
    net.send("HQ", "Goma", b"hello")
    until(lambda: net.recv("Goma"), 60, "no first contact")
    line.kill()

    net.import_absent_offices(3000, "--office", "HQ")
    id = net.send("Bunia", "Goma", b"send the convoy by the north road")
    until(lambda: state("Bunia", id)[0] == "held", 60, "the note is not held")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    until(lambda: not net.status("Goma")["rules_confirmed"], 60, "Goma does not notice the cut")
    if CONTROL:
        net.stop("Goma")
        net.start("Goma")
        until(lambda: net.status("Goma"), 60, "Goma does not start")
    open_line()

    end = time.monotonic() + 120
    while "held_mail_dropped" not in Path("Goma.log").read_text() and time.monotonic() < end:
        for entry in api("Goma", "GET", "/v1/inbox?wait_s=1")[1]["messages"]:
            return None if entry["sender_revoked"] else "a revoked key's held mail is handed over with no mark"


run(test)
